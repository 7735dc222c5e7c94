// Calls the HTTP API, and repeats a call on the next replica if the current one fails.

const ATTEMPT_TIMEOUT_MS = 3000;
const CALL_TIMEOUT_MS = 10_000;
const RETRY_DELAY_MS = 100;
const TOKEN_KEY = "interlock-token";

let baseUrls = [location.origin];
let currentIndex = 0;

export function getToken() {
  return sessionStorage.getItem(TOKEN_KEY);
}

/** Verifies `token`, keeps it for the lifetime of this browser tab, and returns its user. */
export async function signIn(token) {
  const user = await callApi("GET", "/v1/me", undefined, token);
  baseUrls = [...new Set([location.origin, ...(await callApi("GET", "/v1/cluster/urls", undefined, token))])];
  sessionStorage.setItem(TOKEN_KEY, token);
  return user;
}

export function signOut() {
  sessionStorage.removeItem(TOKEN_KEY);
  location.reload();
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

export function sendRequest(url, options, token = getToken()) {
  return fetch(url, { ...options, headers: { Authorization: `Bearer ${token}` } });
}

async function attemptCall(url, options, token) {
  try {
    const response = await sendRequest(url, { ...options, signal: AbortSignal.timeout(ATTEMPT_TIMEOUT_MS) }, token);
    return { status: response.status, reply: await response.json() };
  } catch {
    return { status: 503, reply: { detail: "No replica responds. The outcome of the request is unknown." } };
  }
}

/** Sends an idempotent request until a replica gives a definite response. `body` is a string or a file. */
export async function callApi(method, path, body, token = getToken()) {
  const deadlineMs = performance.now() + CALL_TIMEOUT_MS;
  for (;;) {
    const baseUrl = getBaseUrl();
    const { status, reply } = await attemptCall(baseUrl + path, { method, body }, token);
    if (status < 300) {
      return reply;
    }
    if (status !== 503 || performance.now() > deadlineMs) {
      throw new Error(reply.detail);
    }
    switchReplica(baseUrl);
    await new Promise((resolve) => setTimeout(resolve, RETRY_DELAY_MS));
  }
}

export function getResource(path) {
  return callApi("GET", path);
}

export function postQuery(path, body) {
  return callApi("POST", path, JSON.stringify(body));
}

/** Sends a logged request. All its attempts share one requestId, so it takes effect at most once. */
export function submitRequest(method, path, body = {}) {
  return callApi(method, path, JSON.stringify({ requestId: crypto.randomUUID(), ...body }));
}

/** A template tag that percent-encodes each interpolated value. */
export function encodePath(strings, ...values) {
  return String.raw({ raw: strings }, ...values.map(encodeURIComponent));
}
