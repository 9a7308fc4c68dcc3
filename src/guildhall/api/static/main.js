// Sign-in, the controls, and the periodic refresh of all panels.

import { ApiError, fetchJson, getToken, removeToken, storeToken } from "./api.js";
import { createBadge, getElement, setContent } from "./elements.js";
import { loadMembers } from "./members.js";
import { loadOverview } from "./overview.js";
import { loadSettlement } from "./settlement.js";
import { loadStep } from "./step.js";

const REFRESH_INTERVAL_MS = 2000;
const MESSAGE_KEY = "guildhall-sign-in-message";
// Each returns the new content of its panels by element ID.
const PANEL_LOADERS = [loadOverview, loadMembers, loadStep, loadSettlement];

// null follows the latest step.
let selectedStep = null;
let latestRefreshId = 0;
let refreshTimer;

async function loadPanels() {
  const [identity, cooperative, health] = await Promise.all(
    ["/identity", "/cooperative", "/health"].map(fetchJson),
  );
  const inputs = { identity, cooperative, health, selectedStep };
  const contents = await Promise.all(PANEL_LOADERS.map((loadPanel) => loadPanel(inputs)));
  return { identity, contentById: Object.assign({}, ...contents) };
}

async function refreshDashboard() {
  clearTimeout(refreshTimer);
  if (getToken() === null || document.hidden) return;
  const refreshId = ++latestRefreshId;
  const [outcome] = await Promise.allSettled([loadPanels()]);
  // Showing a superseded refresh would move the versions on the page backward.
  if (refreshId !== latestRefreshId) return;
  if (outcome.status === "fulfilled") showPanels(outcome.value);
  else showFailure(outcome.reason);
  refreshTimer = setTimeout(refreshDashboard, REFRESH_INTERVAL_MS);
}

function showPanels({ identity, contentById }) {
  for (const [id, content] of Object.entries(contentById)) setContent(id, content);
  setContent("identity", `Signed in as ${identity.member_id ?? identity.role}`);
  getElement("balances-card").hidden = identity.member_id !== null;
  getElement("dashboard").hidden = false;
  getElement("dashboard").classList.remove("stale");
  showAlert("");
}

function showFailure(error) {
  if (error instanceof ApiError && [401, 403].includes(error.status)) {
    endSession(`The token was refused: ${error.message}`);
    return;
  }
  getElement("dashboard").classList.add("stale");
  setContent("training-state", createBadge("error", "Unavailable"));
  showAlert(`No current data, retrying: ${error.message}`);
}

function showAlert(message) {
  setContent("alert", message);
  getElement("alert").hidden = message === "";
}

function startSession() {
  const isSignedIn = getToken() !== null;
  getElement("sign-in").hidden = isSignedIn;
  getElement("sign-out").hidden = !isSignedIn;
  showAlert(sessionStorage.getItem(MESSAGE_KEY) ?? "");
  sessionStorage.removeItem(MESSAGE_KEY);
  refreshDashboard();
}

// The reload removes the session's data from the page.
function endSession(message) {
  removeToken();
  sessionStorage.setItem(MESSAGE_KEY, message);
  location.reload();
}

function selectStep(text) {
  selectedStep = text === "" ? null : Number(text);
  getElement("step-number").value = text;
  refreshDashboard();
}

getElement("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  storeToken(getElement("token").value.trim());
  event.target.reset();
  startSession();
});
getElement("sign-out").addEventListener("click", () => endSession(""));
getElement("step-form").addEventListener("submit", (event) => {
  event.preventDefault();
  selectStep(getElement("step-number").value);
});
getElement("step-form").addEventListener("reset", () => selectStep(""));
// A refresh can replace the button between pointerdown and click.
getElement("member").addEventListener("pointerdown", ({ target }) => {
  if (target.dataset.step !== undefined) selectStep(target.dataset.step);
});
getElement("member-select").addEventListener("change", refreshDashboard);
getElement("month-select").addEventListener("change", refreshDashboard);
document.addEventListener("visibilitychange", refreshDashboard);
startSession();
