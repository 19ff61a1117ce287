// Turns pointer events into taps, drags and pinches.

/** A gloved finger moves this far during a tap. */
const TAP_TOLERANCE_PX = 16;
const WHEEL_ZOOM_PER_PX = 0.002;

function summarizePointers(pointers) {
  const [first, second = first] = pointers.values();
  return {
    center: [(first[0] + second[0]) / 2, (first[1] + second[1]) / 2],
    spread: Math.hypot(first[0] - second[0], first[1] - second[1]),
  };
}

/** `onDrag(offset, isSecondary)` has `isSecondary` for two fingers or the right mouse button. */
export function listenForGestures(element, { onTap, onDrag, onZoom }) {
  const pointers = new Map();
  let isTap = false;
  const getPoint = (event) => [event.offsetX, event.offsetY];

  element.onpointerdown = (event) => {
    element.setPointerCapture(event.pointerId);
    pointers.set(event.pointerId, getPoint(event));
    isTap = pointers.size === 1 && event.button === 0;
  };
  element.onpointermove = (event) => {
    const start = pointers.get(event.pointerId);
    if (!start) return;
    if (isTap && Math.hypot(event.offsetX - start[0], event.offsetY - start[1]) < TAP_TOLERANCE_PX)
      return;
    isTap = false;
    const before = summarizePointers(pointers);
    pointers.set(event.pointerId, getPoint(event));
    const after = summarizePointers(pointers);
    const offset = after.center.map((value, axis) => value - before.center[axis]);
    onDrag(offset, pointers.size > 1 || event.buttons === 2);
    if (before.spread && after.spread) onZoom(after.spread / before.spread, after.center);
  };
  element.onpointerup = element.onpointercancel = (event) => {
    const start = pointers.get(event.pointerId);
    pointers.delete(event.pointerId);
    if (start && isTap && event.type === "pointerup") onTap(start);
  };
  // A tap can change the layout, and its click would reach whatever then lies under the finger.
  element.addEventListener("touchend", (event) => event.cancelable && event.preventDefault());
  element.onwheel = (event) => {
    event.preventDefault();
    onZoom(Math.exp(-event.deltaY * WHEEL_ZOOM_PER_PX), getPoint(event));
  };
  element.oncontextmenu = (event) => event.preventDefault();
}
