// Calls the HTTP API as the signed-in user, and repeats a call on the next replica if the current one fails.

import { createDeadlineHeaders, findDeadline, findLatestDeadline, recordLogTime } from "./log-clock.js";

const ATTEMPT_TIMEOUT_MS = 3000;
const RETRY_PERIOD_MS = 10_000;
const RETRY_DELAY_MS = 100;
/** A successor needs a copy before its election. A follower forwards the request, so only its own failure needs one. */
const COPY_DELAY_AT_LEADER_MS = 5;
const COPY_DELAY_AT_FOLLOWER_MS = 50;
/** The statuses of a copy that say nothing about the request. */
const INDEFINITE_COPY_STATUSES = [401, 403, 410, 429, 500, 503];
const SETTLEMENT_INTERVAL_MS = 1000;
const DOWNLOAD_TIMEOUT_MS = 600_000;
const UNRESOLVED_REQUEST_LIFETIME_MS = 300_000;
const TOKEN_KEY = "interlock-token";
const UNRESOLVED_REQUEST_KEY = "interlock-unresolved-request";

const signOutListeners = [];
const abortControllersByBaseUrl = new Map();
/** The latest submission of each requestId whose outcome is not settled. */
const submissionsByRequestId = new Map();
const rolesByOrigin = new Map();
let baseUrls = [location.origin];
let currentIndex = 0;
let user = null;

/** A failed call. With `status` 429 or 503, an attempt may have taken effect. */
class ApiError extends Error {
  constructor(status, message) {
    super(message);
    this.status = status;
  }
}

export function getToken() {
  return sessionStorage.getItem(TOKEN_KEY);
}

export function getUser() {
  return user;
}

export function isSignedInWithJwt() {
  return getToken()?.split(".").length === 3;
}

/** Verifies `token`, and keeps it for the lifetime of this browser tab. */
export async function signIn(token) {
  const account = await getResource("/v1/me", { token });
  baseUrls = [...new Set([...baseUrls, ...(await getResource("/v1/cluster/urls", { token }))])];
  sessionStorage.setItem(TOKEN_KEY, token);
  user = account;
}

/** Reads the user's roles and area again. Every holder of the user object sees the change. */
export async function reloadUser() {
  Object.assign(user, await getResource("/v1/me"));
}

/**
 * Ends the session without a page load, because the replica that served the page may be down. A sign-out by the service
 * has a `message`, and lets the same user still retry an unresolved request.
 */
export function signOut(message) {
  const unresolvedRequest = sessionStorage.getItem(UNRESOLVED_REQUEST_KEY);
  sessionStorage.clear();
  if (message && unresolvedRequest !== null) {
    sessionStorage.setItem(UNRESOLVED_REQUEST_KEY, unresolvedRequest);
  }
  for (const listener of signOutListeners) {
    listener(message);
  }
}

/** A module that keeps state outside a page must discard it in `listener`. */
export function addSignOutListener(listener) {
  signOutListeners.push(listener);
}

export function getBaseUrls() {
  return baseUrls;
}

export function getBaseUrl() {
  return baseUrls[currentIndex];
}

/** Moves to the next replica, unless a concurrent call has already left `failedUrl`. */
export function switchReplica(failedUrl) {
  if (failedUrl === getBaseUrl()) {
    currentIndex = (currentIndex + 1) % baseUrls.length;
  }
}

/** Leaves a replica whose event stream has failed. Its calls with `options.followsStream` continue on the next one. */
export function abandonReplica(failedUrl) {
  switchReplica(failedUrl);
  abortControllersByBaseUrl.get(failedUrl)?.abort();
  abortControllersByBaseUrl.delete(failedUrl);
}

function getAbandonSignal(baseUrl) {
  if (!abortControllersByBaseUrl.has(baseUrl)) {
    abortControllersByBaseUrl.set(baseUrl, new AbortController());
  }
  return abortControllersByBaseUrl.get(baseUrl).signal;
}

export async function sendRequest(url, options, token = getToken()) {
  const response = await fetch(url, { ...options, headers: { ...options.headers, Authorization: `Bearer ${token}` } });
  rolesByOrigin.set(new URL(url, location.href).origin, response.headers.get("interlock-role"));
  recordLogTime(response.headers.get("interlock-log-time"));
  if (response.status === 401 && token !== null && token === getToken()) {
    signOut("You were signed out: your token was revoked or has expired, or your account was disabled.");
  }
  return response;
}

async function attemptCall(url, request, { token, timeoutMs = ATTEMPT_TIMEOUT_MS, isDownload }, abandonSignal) {
  const signal = AbortSignal.any([AbortSignal.timeout(timeoutMs), abandonSignal].filter(Boolean));
  try {
    const response = await sendRequest(url, { ...request, signal }, token);
    return { status: response.status, reply: await (isDownload && response.ok ? response.blob() : response.json()) };
  } catch {
    return { status: 503, reply: { detail: "No replica responds" } };
  }
}

/** Makes the first attempt of a new logged request. If it is slow, the other replicas get copies, which may answer first. */
async function attemptWithCopies(baseUrl, path, request, options) {
  const { promise, resolve } = Promise.withResolvers();
  const copy = { ...request, headers: { ...request.headers, "interlock-copy": "1" } };
  const sendCopy = async (otherUrl) => {
    const result = await attemptCall(otherUrl + path, copy, options);
    if (!INDEFINITE_COPY_STATUSES.includes(result.status)) {
      resolve(result);
    }
  };
  const timer = setTimeout(
    () => baseUrls.filter((url) => url !== baseUrl).forEach(sendCopy),
    rolesByOrigin.get(new URL(baseUrl).origin) === "LEADER" ? COPY_DELAY_AT_LEADER_MS : COPY_DELAY_AT_FOLLOWER_MS,
  );
  const { status, reply } = await Promise.race([attemptCall(baseUrl + path, request, options), promise]);
  clearTimeout(timer);
  // The requestId is new, so the service can have replayed only the answer to this request.
  return { status, reply: reply.replayed ? { ...reply, replayed: false } : reply };
}

/**
 * Sends an idempotent request until a replica gives a definite response. `body` is a string or a file.
 * `options.timeoutMs` limits one attempt, and `options.createHeaders` returns its headers. `options.isNewLoggedRequest`
 * allows copies.
 */
export async function callApi(method, path, body, options = {}) {
  const startTimeMs = performance.now();
  // A retry must not use the token of a user who signed in meanwhile.
  const attemptOptions = { token: getToken(), ...options };
  for (let isCopied = options.isNewLoggedRequest; ; isCopied = false) {
    const baseUrl = getBaseUrl();
    const abandonSignal = options.followsStream ? getAbandonSignal(baseUrl) : null;
    const request = { method, body, headers: options.createHeaders?.() };
    const { status, reply } = await (isCopied
      ? attemptWithCopies(baseUrl, path, request, attemptOptions)
      : attemptCall(baseUrl + path, request, attemptOptions, abandonSignal));
    if (status < 300) {
      return reply;
    }
    const retryPeriodMs = abandonSignal?.aborted ? options.timeoutMs : RETRY_PERIOD_MS;
    // Status 410 within the retry period means that log time has jumped, so the next attempt gets a later deadline.
    if (![410, 503].includes(status) || performance.now() - startTimeMs > retryPeriodMs) {
      throw new ApiError(status === 410 ? 503 : status, reply.detail);
    }
    switchReplica(baseUrl);
    await new Promise((resolve) => setTimeout(resolve, RETRY_DELAY_MS));
  }
}

export function getResource(path, options) {
  return callApi("GET", path, undefined, options);
}

export function postQuery(path, body, options) {
  return callApi("POST", path, JSON.stringify(body), options);
}

export async function downloadFile(path, fileName) {
  const link = document.createElement("a");
  link.href = URL.createObjectURL(await getResource(path, { isDownload: true, timeoutMs: DOWNLOAD_TIMEOUT_MS }));
  link.download = fileName;
  link.click();
  URL.revokeObjectURL(link.href);
}

/** Returns the `requestId` of the last request if it had the same `content` and an unknown outcome, or else a new one. */
function acquireRequestId(content) {
  const last = JSON.parse(sessionStorage.getItem(UNRESOLVED_REQUEST_KEY));
  const isRetry = last?.content === content && Date.now() - last.timeMs < UNRESOLVED_REQUEST_LIFETIME_MS;
  const requestId = isRetry ? last.requestId : crypto.randomUUID();
  sessionStorage.setItem(UNRESOLVED_REQUEST_KEY, JSON.stringify({ content, requestId, timeMs: Date.now() }));
  return { requestId, isRetry };
}

/**
 * Sends a logged request, which takes effect at most once. If its outcome stays unknown and the user's next request is
 * the same, even after a reload, that is a retry with the same requestId. If that retry replays an earlier reply
 * which `isObsolete`, the request is sent again as a new one.
 */
export async function submitRequest(method, path, body = {}, isObsolete = () => false) {
  const { requestId, isRetry } = acquireRequestId(JSON.stringify([user?.name, method, path, body]));
  const reply = await sendLoggedRequest(method, path, body, requestId, isRetry);
  return isRetry && reply.replayed && (await isObsolete(reply)) ? submitRequest(method, path, body) : reply;
}

/** Returns whether the request that failed with `error` may have taken effect. */
export function isOutcomeUnknown(error) {
  return [429, 503].includes(error.status);
}

/**
 * Repeats a request with its last deadline, so that it can no longer be decided, until a replica knows its outcome. Returns
 * `{ reply }`, in which `reply` is null if it had no effect. Returns null if the outcome stays unknown, or the user repeats it.
 */
async function settleRequest(requestId, submission) {
  const { path, token } = submission;
  const deadline = findLatestDeadline(submission.deadlines);
  const request = { ...submission.request, headers: createDeadlineHeaders(deadline) };
  const endTimeMs = performance.now() + UNRESOLVED_REQUEST_LIFETIME_MS;
  const isCurrent = () => submissionsByRequestId.get(requestId) === submission && token === getToken();
  while (deadline && isCurrent() && performance.now() < endTimeMs) {
    const baseUrl = getBaseUrl();
    const { status, reply } = await attemptCall(baseUrl + path, request, { token });
    if (isCurrent() && (status < 300 || status === 410)) {
      forgetRequest(requestId);
      return { reply: status < 300 ? reply : null };
    }
    if (![429, 503].includes(status)) {
      break;
    }
    switchReplica(baseUrl);
    await new Promise((resolve) => setTimeout(resolve, SETTLEMENT_INTERVAL_MS));
  }
  return null;
}

function forgetRequest(requestId) {
  submissionsByRequestId.delete(requestId);
  if (sessionStorage.getItem(UNRESOLVED_REQUEST_KEY)?.includes(requestId)) {
    sessionStorage.removeItem(UNRESOLVED_REQUEST_KEY);
  }
}

/** No attempt is decided after the retry period. If the outcome is unknown, the error has a function `settleOutcome`. */
async function sendLoggedRequest(method, path, body, requestId, isRetry) {
  const endTimeMs = performance.now() + RETRY_PERIOD_MS;
  const request = { method, body: JSON.stringify({ requestId, ...body }) };
  // The deadlines of the attempts before a reload are unknown.
  const deadlines = submissionsByRequestId.get(requestId)?.deadlines ?? (isRetry ? [null] : []);
  const submission = { path, request, deadlines, token: getToken() };
  const createHeaders = () => {
    deadlines.push(findDeadline(endTimeMs));
    return createDeadlineHeaders(deadlines.at(-1));
  };
  submissionsByRequestId.set(requestId, submission);
  let isResolved = true;
  try {
    return await callApi(method, path, request.body, {
      createHeaders,
      isNewLoggedRequest: !isRetry && !body.requestId,
    });
  } catch (error) {
    // Status 401 says nothing about an earlier attempt.
    isResolved = !isOutcomeUnknown(error) && error.status !== 401;
    if (isOutcomeUnknown(error)) {
      error.message += ". The outcome is unknown. Repeat the request: it takes effect only once.";
      error.settleOutcome = async () => {
        await new Promise((resolve) => setTimeout(resolve, endTimeMs - performance.now()));
        return settleRequest(requestId, submission);
      };
    }
    throw error;
  } finally {
    if (isResolved) {
      forgetRequest(requestId);
    }
  }
}

/** A template tag that percent-encodes each interpolated value. */
export function encodePath(strings, ...values) {
  return String.raw({ raw: strings }, ...values.map(encodeURIComponent));
}
