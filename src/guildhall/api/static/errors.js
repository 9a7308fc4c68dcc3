// Failed requests and actions in plain words. The messages of the browser and the API are written for programmers.

import { ApiError, NO_RESPONSE_STATUS } from "./api.js";
import { createElement } from "./elements.js";

// By HTTP status. These are answers about the selection, such as an unknown member, rather than outages.
export const SELECTION_ERROR_TEXTS = {
  404: "The cooperative has no record of this selection.",
  409: "This is not available at the moment.",
  410: "This record is no longer stored.",
  422: "The page's address contains an invalid value.",
};

export const REFUSAL_TEXTS = {
  401: "The token was refused. Check that you pasted all of it, or ask the operator whether it is still valid.",
  403: "The token was refused. Ask the operator for a token that may read the dashboard.",
};

const OUTAGE_TEXTS = {
  [NO_RESPONSE_STATUS]: "The server does not answer. Check your connection.",
  429: "The server is busy.",
  503: "The service is temporarily unavailable.",
};

export function describeOutage(error) {
  const cause = OUTAGE_TEXTS[error.status] ?? "Something failed unexpectedly. If this lasts, tell the operator.";
  const message = `No current data. ${cause} The page retries automatically.`;
  if (error instanceof ApiError && error.status === NO_RESPONSE_STATUS) return [message];
  const summary = createElement("summary", {}, "Details for the operator");
  return [message, createElement("details", { class: "muted" }, summary, error.message)];
}

// Its message is for the user, who can correct the cause.
export class InputError extends Error {}

export function describeFailure(error) {
  if (error instanceof InputError) return error.message;
  if (error.status in OUTAGE_TEXTS) return `${OUTAGE_TEXTS[error.status]} Try again.`;
  return `${error instanceof ApiError ? "The service refused this" : "Something failed unexpectedly"}: ${error.message}`;
}
