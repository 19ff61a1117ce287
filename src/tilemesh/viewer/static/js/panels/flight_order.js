// The operator's order to all drones: its buttons, its confirmation, and a banner with its progress.

import { abortReads, describeError, sendRequest } from "../api.js";
import { createButton, createElement, createStack, getElement } from "../dom.js";
import { state, updateState, watchState } from "../store.js";
import { refreshStatus } from "../sync.js";

const ORDERS = {
  return: {
    button: "Recall all…",
    question: "Recall all drones? Mapping stops. They fly to their entrance, the relays last.",
    confirmation: "Recall",
    title: "Recalled",
  },
  land: {
    button: "Land all…",
    question: "Land all drones at once, wherever they are? They descend on whatever is below them.",
    confirmation: "Land now",
    title: "Ordered to land",
  },
  none: {
    button: "Withdraw…",
    question: "Withdraw the order? The drones take off again and resume their work.",
    confirmation: "Resume flights",
    title: "Order withdrawn",
  },
};
/** A withdrawal is shown for at most this long, since a destroyed drone never confirms it. */
const WITHDRAWAL_NOTICE_S = 30;
const MAX_NAME_COUNT = 6;

function isLive() {
  return state.layout.is_live && Boolean(state.status) && !state.status.has_ended;
}

async function issueOrder(order) {
  const request = order === "none" ? { method: "DELETE" } : { method: "PUT", body: { order } };
  abortReads(); // Reads that wait for the tablet's disk may hold all of the browser's connections.
  try {
    await sendRequest("flight-order", { ...request, query: { at_s: null, timeout_s: 0 } });
    updateState({ orderDraft: null });
  } catch (error) {
    updateState({ orderDraft: { order, problem: `Not confirmed: ${describeError(error)}.` } });
  }
  refreshStatus();
}

function createOrderButton(order) {
  const selectOrder = () => updateState({ orderDraft: { order } });
  return createButton(ORDERS[order].button, selectOrder, order === "none" ? "" : "danger");
}

function describeProgress({ order, confirmed_count: count, drone_count: total, ...progress }) {
  const home = order === "return" ? `, ${progress.home_count} home` : "";
  const flying = order === "none" ? "" : `, ${progress.flying_count} heard in flight`;
  const names = progress.unconfirmed_drones;
  const others = names.length > MAX_NAME_COUNT ? ` and ${names.length - MAX_NAME_COUNT} more` : "";
  const unconfirmed = names.length
    ? ` Not confirmed: ${names.slice(0, MAX_NAME_COUNT).join(", ")}${others}.`
    : "";
  const summary = `${count} of ${total} drones have confirmed${flying}${home}`;
  return `${ORDERS[order].title}: ${summary}.${unconfirmed}`;
}

function isShown(progress) {
  if (!progress || !isLive()) return false;
  const isRecent = state.status.t < progress.issued_s + WITHDRAWAL_NOTICE_S;
  return progress.order !== "none" || (isRecent && progress.unconfirmed_drones.length > 0);
}

/** Returns the buttons for the panel of the drones. */
export function createOrderControls() {
  const controls = createElement("div", { className: "choice" });
  controls.append(createOrderButton("return"), createOrderButton("land"));
  watchState(["status"], () => (controls.hidden = !(isLive() && state.layout.is_exploring)));
  return controls;
}

/** The rest of the page waits for a first status, which a failing disk can prevent. */
function startFallbackControls(banner) {
  const fallback = createElement("div", { className: "banner" });
  const text = createElement("p", { role: "alert" }, "The tablet's status cannot be loaded.");
  fallback.append(text, createOrderButton("return"), createOrderButton("land"));
  watchState(["status", "isConnected"], () => {
    const { is_live: isLiveRun, is_exploring: isExploring } = state.layout;
    if (isLiveRun && isExploring && !state.status && !state.isConnected) banner.before(fallback);
    else fallback.remove();
  });
}

function startConfirmation() {
  const dialog = createElement("dialog", { id: "order-dialog", ariaLabel: "Order to all drones" });
  dialog.onclose = () => updateState({ orderDraft: null });
  document.body.append(dialog);
  watchState(["orderDraft"], () => {
    if (!state.orderDraft) return dialog.close();
    const { order, problem } = state.orderDraft;
    const cancel = createButton("Cancel", () => dialog.close());
    dialog.replaceChildren(
      createStack(
        createElement("p", {}, ORDERS[order].question),
        createElement("p", { className: "problem", role: "alert" }, problem),
        createButton(ORDERS[order].confirmation, () => issueOrder(order), "danger"),
        Object.assign(cancel, { autofocus: true }),
      ),
    );
    if (!dialog.open) dialog.showModal();
  });
}

export function startFlightOrder() {
  // The button is its own element, since a button that is replaced loses a tap in progress.
  const text = createElement("p", { role: "status" });
  const withdrawal = createOrderButton("none");
  const banner = getElement("order-banner");
  banner.append(text, withdrawal);
  watchState(["status"], () => {
    const progress = state.status?.flight_order;
    banner.hidden = !isShown(progress);
    text.textContent = banner.hidden ? "" : describeProgress(progress);
    withdrawal.hidden = progress?.order === "none";
  });
  startFallbackControls(banner);
  startConfirmation();
}
