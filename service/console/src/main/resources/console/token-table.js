// Issues and revokes tokens. A secret is generated in the browser, which sends only its hash.

import { encodePath, getResource, submitRequest } from "./api.js";
import { createActions, findLocalTokenObstacle } from "./authority.js";
import { proposeChange } from "./change-dialog.js";
import { createConfirmedButton, openDialog } from "./dialog.js";
import { createButton, createElement } from "./dom.js";
import { createLiveTable } from "./live-table.js";

const SECRET_BYTE_COUNT = 32;
const PENDING_SECRET_KEY = "interlock-pending-secret";
const LABEL_FIELD = { name: "label", label: "Label", required: true };

function formatHex(bytes) {
  return Array.from(bytes, (byte) => byte.toString(16).padStart(2, "0")).join("");
}

async function generateSecret() {
  const text = formatHex(crypto.getRandomValues(new Uint8Array(SECRET_BYTE_COUNT)));
  const digest = await crypto.subtle.digest("SHA-256", new TextEncoder().encode(text));
  return { text, hash: formatHex(new Uint8Array(digest)) };
}

/** Returns the same secret for the same `purpose` until it is shown, so that a retry after a lost reply is identical. */
async function acquireSecret(...purpose) {
  const key = JSON.stringify(purpose);
  const pending = JSON.parse(sessionStorage.getItem(PENDING_SECRET_KEY));
  const secret = pending?.key === key ? pending.secret : await generateSecret();
  sessionStorage.setItem(PENDING_SECRET_KEY, JSON.stringify({ key, secret }));
  return secret;
}

function showSecret(title, secret, instruction) {
  sessionStorage.removeItem(PENDING_SECRET_KEY);
  const content = [
    createElement("p", {}, `It is shown only now. ${instruction}`),
    createElement("code", { class: "secret" }, secret.text),
    { name: "isCopied", label: "I have copied it", type: "checkbox", required: true },
  ];
  openDialog(title, content, "Done", () => {}, { isCancellable: false });
}

function showShare(ordinal, userName, secret) {
  showSecret(
    `${ordinal} share of the token`,
    secret,
    `Give it to ${userName}, who signs in with both administrators' shares as FIRST~SECOND.`,
  );
}

export function proposeToken(userName) {
  let secret;
  proposeChange(
    `Issue a token for ${userName}`,
    [LABEL_FIELD],
    async ({ label }) => {
      secret = await acquireSecret("proposal", userName, label);
      return { type: "issueToken", user: userName, label, tokenShareHash: secret.hash };
    },
    () => showShare("First", userName, secret),
  );
}

/** Returns the function that approves the token proposal `change` with the second share. */
export function prepareTokenApproval(change) {
  return async () => {
    const secret = await acquireSecret("approval", change.id);
    await submitRequest("POST", encodePath`/v1/changes/${change.id}/approve`, { tokenShareHash: secret.hash });
    showShare("Second", change.action.user, secret);
  };
}

function createOwnToken() {
  openDialog("Create another token of your own", [LABEL_FIELD], "Create", async ({ label }) => {
    const secret = await acquireSecret("own token", label);
    await submitRequest("POST", "/v1/tokens", { label, tokenHash: secret.hash });
    showSecret("Your new token", secret, "Store it safely.");
  });
}

function createRevokeActions(token) {
  const revokeToken = () => submitRequest("DELETE", encodePath`/v1/tokens/${token.id}`);
  return createActions(
    findLocalTokenObstacle(),
    createConfirmedButton("Revoke", `token '${token.label}' of ${token.user}`, revokeToken),
  );
}

export function createTokenTable() {
  const columns = {
    User: (token) => token.user,
    Label: (token) => token.label,
    Id: (token) => token.id,
    "": createRevokeActions,
  };
  return createLiveTable("Tokens", columns, () => getResource("/v1/tokens"), {
    actions: createActions(findLocalTokenObstacle(), createButton("Create own token…", createOwnToken)),
  });
}
