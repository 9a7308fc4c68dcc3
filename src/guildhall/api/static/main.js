// Sign-in, the controls, and the periodic refresh of all panels.

import { clearCache, fetchJson, getToken, removeToken, storeToken } from "./api.js";
import { createBadge, getElement, setContent } from "./elements.js";
import { REFUSAL_TEXTS, describeOutage } from "./errors.js";
import { createTrainingBadge } from "./overview.js";
import { PANELS, getPanel } from "./panels.js";
import { describeInvalidAmount, formatRevenue, getPreviewMonth, parseAmount } from "./revenue.js";
import "./review.js";
import { createFragment, getSelection, updateLinks } from "./selection.js";
import { showSettlementControls } from "./settlement.js";

const REFRESH_INTERVAL_MS = 2000;
// Staff download about 1 KB per member in each refresh, so they refresh a large cooperative less often.
const REFRESH_INTERVAL_MS_PER_MEMBER = 2;
const MESSAGE_KEY = "guildhall-sign-in-message";

let refreshController = new AbortController();
let refreshTimer;
// The currency's decimal places. With 0, the user enters minor units.
let decimalCount = 0;
// The selected revenue when the field was last set or submitted. A refresh must not replace what the user types.
let shownRevenue = null;
let shownMonths = [];

async function refreshDashboard() {
  clearTimeout(refreshTimer);
  // Showing a superseded refresh would move the versions on the page backward.
  refreshController.abort();
  if (getToken() === null || document.hidden) return;
  refreshController = new AbortController();
  const { signal } = refreshController;
  const [outcome] = await Promise.allSettled([refreshPanels(signal)]);
  if (signal.aborted) return;
  if (outcome.status === "fulfilled") showAlert("");
  else showFailure(outcome.reason);
  refreshTimer = setTimeout(refreshDashboard, Math.max(REFRESH_INTERVAL_MS, outcome.value ?? 0));
}

// Returns the minimum time until the next refresh, in milliseconds.
async function refreshPanels(signal) {
  const inputs = await loadSharedInputs().catch((error) => {
    if (!signal.aborted) showOutage();
    throw error;
  });
  await completeSelection(inputs);
  if (signal.aborted) return;
  showHeaders(inputs);
  const selection = getSelection();
  const refreshes = PANELS.map((panel) => panel.refreshContent({ ...inputs, selection }, signal));
  // A failure is reported only after the other panels have finished, so the retry does not abort them.
  await Promise.allSettled(refreshes);
  await Promise.all(refreshes);
  return inputs.identity.member_id === null ? REFRESH_INTERVAL_MS_PER_MEMBER * inputs.cooperative.member_count : 0;
}

async function loadSharedInputs() {
  const names = ["identity", "cooperative", "health", "history", "months"];
  return Object.fromEntries(await Promise.all(names.map(async (name) => [name, await fetchJson(`/${name}`)])));
}

// Writes the defaults into the URL, so that it names the whole view. A member can select only itself.
async function completeSelection({ identity, months }) {
  const needsDefaultMember = (identity.member_id ?? getSelection().member) === null;
  const members = needsDefaultMember ? await fetchJson("/members") : [];
  const fragment = createFragment({
    member: identity.member_id ?? getSelection().member ?? members[0]?.member_id ?? null,
    month: getSelection().month ?? (months.findLast((month) => month.is_settled) ?? months.at(-1)).month,
  });
  if (fragment === location.hash) return;
  history.replaceState(null, "", fragment);
  showSelection();
}

function showSelection() {
  const { member, month, step } = getSelection();
  for (const panel of PANELS) panel.clearOutdatedContent();
  setContent("member-name", member ?? "No member");
  getElement("month-select").value = month ?? "";
  getElement("step-number").value = step ?? "";
  updateLinks();
}

function showHeaders({ identity, cooperative, health, months }) {
  setContent("cooperative-name", cooperative.manifest.name);
  setContent("training-state", createTrainingBadge(health));
  setContent("identity", `Signed in as ${identity.member_id ?? identity.role}`);
  showSettlementControls({ identity, cooperative, months, selection: getSelection() });
  decimalCount = cooperative.currency_decimal_count ?? 0;
  shownMonths = months;
  showRevenue();
  getElement("members-card").hidden = identity.member_id !== null;
  getElement("dashboard").hidden = false;
}

function showRevenue() {
  const { revenue } = getSelection();
  if (revenue === shownRevenue) return;
  shownRevenue = revenue;
  getElement("revenue").value = revenue === null ? "" : formatRevenue(revenue, decimalCount);
  setContent("revenue-error", "");
}

function showOutage() {
  for (const panel of PANELS) panel.markStale();
  setContent("training-state", createBadge("error", "Unavailable"));
}

function showFailure(error) {
  if (error.status in REFUSAL_TEXTS) endSession(REFUSAL_TEXTS[error.status]);
  else showAlert(describeOutage(error));
}

function showAlert(message) {
  setContent("alert", message);
  getElement("alert").hidden = message === "";
}

function startSession() {
  const isSignedIn = getToken() !== null;
  getElement("loading").hidden = true;
  getElement("sign-in").hidden = isSignedIn;
  getElement("sign-out").hidden = !isSignedIn;
  showAlert(sessionStorage.getItem(MESSAGE_KEY) ?? "");
  sessionStorage.removeItem(MESSAGE_KEY);
  if (!isSignedIn) return;
  showSelection();
  refreshDashboard();
}

// The reload removes the session's data from the page.
function endSession(message) {
  removeToken();
  sessionStorage.setItem(MESSAGE_KEY, message);
  location.reload();
}

function changeSelection(changes) {
  location.hash = createFragment(changes);
  // The hashchange event is asynchronous, and the control already shows the new value.
  showSelection();
}

getElement("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  storeToken(getElement("token").value.trim());
  event.target.reset();
  startSession();
});
getElement("sign-out").addEventListener("click", () => {
  history.replaceState(null, "", location.pathname);
  endSession("");
});
getElement("step-form").addEventListener("submit", (event) => {
  event.preventDefault();
  const input = getElement("step-number");
  changeSelection({ step: input.value === "" ? null : input.valueAsNumber });
});
getElement("step-form").addEventListener("reset", () => changeSelection({ step: null }));
getElement("month-select").addEventListener("change", ({ target }) => changeSelection({ month: target.value }));
getElement("member-search").addEventListener("input", () => getPanel("members").showContent());
getElement("settlement-search").addEventListener("input", () => getPanel("settlement").showContent());
getElement("revenue-form").addEventListener("submit", (event) => {
  event.preventDefault();
  const text = getElement("revenue").value.trim();
  const cents = parseAmount(text, decimalCount);
  const isValid = cents !== null || text === "";
  setContent("revenue-error", isValid ? "" : describeInvalidAmount(text, decimalCount));
  if (!isValid) return;
  shownRevenue = cents?.toString() ?? null;
  clearCache();
  changeSelection({ revenue: cents, month: getPreviewMonth(shownMonths, getSelection().month) });
  refreshDashboard();
});
getElement("dashboard").addEventListener("click", ({ target }) => {
  if (target.dataset.target === undefined) return;
  const element = getElement(target.dataset.target);
  element.focus({ preventScroll: true });
  element.scrollIntoView({ block: "nearest" });
});
window.addEventListener("hashchange", () => {
  showSelection();
  refreshDashboard();
});
document.addEventListener("visibilitychange", refreshDashboard);
document.addEventListener("refreshrequest", refreshDashboard);
startSession();
