// Authenticated requests to the HTTP API.

const TOKEN_KEY = "guildhall-token";
const REQUEST_TIMEOUT_MS = 10000;
const CACHE_LIFETIME_MS = 30000;

// The status of an ApiError without a complete JSON response, such as after a timeout.
export const NO_RESPONSE_STATUS = 0;

const cachedValues = new Map();

export class ApiError extends Error {
  constructor(status, detail) {
    super(detail);
    this.status = status;
  }
}

export const getToken = () => sessionStorage.getItem(TOKEN_KEY);
export const storeToken = (token) => sessionStorage.setItem(TOKEN_KEY, token);
export const removeToken = () => sessionStorage.removeItem(TOKEN_KEY);

export const fetchJson = (path) => sendJson("GET", path);

// A write is never repeated automatically, so each ticket has one attempt.
export async function sendJson(method, path, value, { usesTicket = false, timeoutMs = REQUEST_TIMEOUT_MS } = {}) {
  const headers = { Authorization: `Bearer ${getToken()}` };
  if (value !== undefined) headers["Content-Type"] = "application/json";
  if (usesTicket) headers["Guildhall-Ticket"] = `${(await sendJson("POST", "/tickets")).ticket}.1`;
  let response, body;
  try {
    const signal = AbortSignal.timeout(timeoutMs);
    response = await fetch(`/v1${path}`, { method, headers, body: JSON.stringify(value), signal });
    body = JSON.parse(await response.text(), reviveInteger);
  } catch (error) {
    throw new ApiError(NO_RESPONSE_STATUS, error.message);
  }
  if (!response.ok) throw new ApiError(response.status, body.detail);
  return body;
}

// For values that are expensive or that rarely change. A failure is not cached.
export function loadCachedValue(key, loadValue, lifetimeMs = CACHE_LIFETIME_MS) {
  if (!cachedValues.has(key)) {
    const value = loadValue();
    const evictValue = () => cachedValues.get(key) === value && cachedValues.delete(key);
    cachedValues.set(key, value);
    value.then(() => setTimeout(evictValue, lifetimeMs), evictValue);
  }
  return cachedValues.get(key);
}

// main.js handles this event.
export const requestRefresh = () => document.dispatchEvent(new Event("refreshrequest"));
export const evictCachedValue = (key) => cachedValues.delete(key);
export const clearCache = () => cachedValues.clear();
export const fetchCachedJson = (path) => loadCachedValue(path, () => fetchJson(path));

// Cents and totals can exceed 2^53, where a Number loses digits.
function reviveInteger(_key, value, context) {
  const isRounded = Number.isInteger(value) && !Number.isSafeInteger(value);
  return isRounded && /^-?\d+$/.test(context.source) ? BigInt(context.source) : value;
}
