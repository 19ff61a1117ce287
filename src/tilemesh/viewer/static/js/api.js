// Requests to the tablet's HTTP API.

import { storeReceipt } from "./pending_writes.js";
import { state, updateState } from "./store.js";

export const NO_CONNECTION = "no connection to the tablet";
const TIMEOUT_MS = 120_000;
/** Of the reads with the default timeout, until that timeout. */
const readControllers = new Set();

/** A read whose connection an outage has taken would otherwise block its successors. */
export function abortReads() {
  for (const controller of readControllers) controller.abort();
  readControllers.clear();
}

function createReadSignal(signal) {
  const controller = new AbortController();
  signal?.addEventListener("abort", () => controller.abort());
  readControllers.add(controller);
  setTimeout(() => readControllers.delete(controller) && controller.abort(), TIMEOUT_MS);
  return controller.signal;
}

export class ApiError extends Error {
  constructor(status, { detail, ...body }) {
    super(Array.isArray(detail) ? detail.map((item) => item.msg).join("; ") : detail);
    Object.assign(this, { status, body });
  }
}

/**
 * `query` maps names to values or to arrays of values; null values are left out.
 *
 * A read's `at_s` defaults to that of the current status and not to the slider's position, since
 * content is cached by the sequences in that status. A write takes the present time.
 */
export async function sendRequest(path, options = {}) {
  const { method, query = {}, headers, body, timeoutMs, signal } = options;
  const parameters = new URLSearchParams();
  const atS = method ? null : (state.status?.atS ?? null);
  for (const [name, values] of Object.entries({ at_s: atS, ...query })) {
    for (const value of [values].flat()) if (value !== null) parameters.append(name, value);
  }
  // The page keeps its own minimum versions, so it need not wait for a restarted tablet.
  if (!method) parameters.append("accepts_rollback", true);
  const response = await fetch(`api/${path}?${parameters}`, {
    method,
    headers: body && { "Content-Type": "application/json", ...headers },
    body: body && JSON.stringify(body),
    signal:
      method || timeoutMs ? AbortSignal.timeout(timeoutMs ?? TIMEOUT_MS) : createReadSignal(signal),
  });
  if (method) storeReceipt(path, response);
  if (response.ok) return response;
  const error = await response.json().catch(() => ({ detail: response.statusText }));
  throw new ApiError(response.status, error);
}

export async function fetchJson(path, options) {
  return (await sendRequest(path, options)).json();
}

export function describeError(error) {
  const isConnectionError = ["TypeError", "TimeoutError", "AbortError"].includes(error.name);
  return isConnectionError ? NO_CONNECTION : error.message;
}

/** Runs an operator's action. If it fails, shows `failure` with the cause and returns false. */
export async function runAction(failure, action) {
  updateState({ error: null });
  try {
    await action();
    return true;
  } catch (error) {
    updateState({ error: `${failure}: ${describeError(error)}.` });
    return false;
  }
}
