// Decisions and coordinates that only the tablet has. Their receipts stay in local storage, and are
// returned to the tablet until drones have saved them, so that the loss of its disk loses none.

import { state } from "./store.js";

const STORAGE_PREFIX = "tilemesh.receipt.1.";
const INTERVAL_MS = 1000;
export const PENDING_STATUS = 202;

/** Keeps the receipt of a pending answer, in place of the earlier one of `path`. */
export function storeReceipt(path, response) {
  const receipt = response.headers.get("Tilemesh-Receipt");
  if (!receipt) return;
  const value = JSON.stringify({ missionId: state.layout.mission_id, receipt });
  if (response.status === PENDING_STATUS) localStorage.setItem(STORAGE_PREFIX + path, value);
  else localStorage.removeItem(STORAGE_PREFIX + path);
}

async function returnReceipt(key, sendRequest) {
  const value = localStorage.getItem(key);
  const { missionId, receipt } = JSON.parse(value) ?? {};
  // The id of a finished run extends that of its live mission.
  const ids = [missionId, state.layout.mission_id].sort();
  if (!receipt || !ids[1].startsWith(ids[0])) return;
  const options = { method: "POST", query: { timeout_s: 0 }, body: { receipt } };
  const { status } = await sendRequest("receipts", options);
  if (status !== PENDING_STATUS && localStorage.getItem(key) === value) localStorage.removeItem(key);
}

/** `sendRequest` is that of `api.js`, which imports this module. */
export async function returnReceipts(sendRequest) {
  const keys = Object.keys(localStorage).filter((key) => key.startsWith(STORAGE_PREFIX));
  for (const key of state.isConnected ? keys : []) {
    await returnReceipt(key, sendRequest).catch(console.warn);
  }
  setTimeout(() => returnReceipts(sendRequest), INTERVAL_MS);
}
