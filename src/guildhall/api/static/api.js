// Authenticated reads of the HTTP API.

const TOKEN_KEY = "guildhall-token";
const REQUEST_TIMEOUT_MS = 10000;
const CACHE_LIFETIME_MS = 30000;

const cachedResponses = new Map();

export class ApiError extends Error {
  constructor(status, detail) {
    super(detail);
    this.status = status;
  }
}

export const getToken = () => sessionStorage.getItem(TOKEN_KEY);
export const storeToken = (token) => sessionStorage.setItem(TOKEN_KEY, token);
export const removeToken = () => sessionStorage.removeItem(TOKEN_KEY);

export async function fetchJson(path) {
  const response = await fetch(`/v1${path}`, {
    headers: { Authorization: `Bearer ${getToken()}` },
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
  });
  const body = JSON.parse(await response.text(), reviveInteger);
  if (!response.ok) throw new ApiError(response.status, body.detail);
  return body;
}

// For responses that are expensive or that rarely change. A failure is not cached.
export function fetchCachedJson(path) {
  if (!cachedResponses.has(path)) {
    const evictResponse = () => cachedResponses.delete(path);
    const response = fetchJson(path);
    cachedResponses.set(path, response);
    response.then(() => setTimeout(evictResponse, CACHE_LIFETIME_MS), evictResponse);
  }
  return cachedResponses.get(path);
}

// Cents and totals can exceed 2^53, where a Number loses digits.
function reviveInteger(_key, value, context) {
  const isRounded = Number.isInteger(value) && !Number.isSafeInteger(value);
  return isRounded && /^-?\d+$/.test(context.source) ? BigInt(context.source) : value;
}
