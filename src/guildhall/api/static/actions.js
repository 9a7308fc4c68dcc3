// Runs what a control does, and reports the result beside it.

import { formatCommands, getElement, setContent } from "./elements.js";
import { describeFailure } from "./errors.js";

export function showStatus(id, content, isFailure = false) {
  setContent(id, content);
  getElement(id).classList.toggle("failure", isFailure);
}

// runAction returns the message for the element statusId, or throws. A control is ignored while its action runs,
// but stays enabled, because a disabled control loses the focus. A change is never ignored: it supersedes the last.
export function handleAction(id, eventType, statusId, runAction) {
  let pendingEvent = null;
  getElement(id).addEventListener(eventType, async (event) => {
    if (eventType === "click" && !event.target.matches("button")) return;
    event.preventDefault();
    if (pendingEvent !== null && eventType !== "change") return;
    pendingEvent = event;
    showStatus(statusId, "Working…");
    const [{ status, value, reason }] = await Promise.allSettled([(async () => runAction(event))()]);
    if (pendingEvent !== event) return;
    pendingEvent = null;
    if (status === "fulfilled") showStatus(statusId, value ?? "");
    else showStatus(statusId, formatCommands(describeFailure(reason)), true);
  });
}
