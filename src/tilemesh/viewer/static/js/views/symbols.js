// Symbols at screen positions, in CSS pixels.

export const TEXT_COLOR = "#12161c";

export const MARKER_KINDS = {
  victim: { label: "Victim", color: "#c2007a" },
  hazard: { label: "Hazard", color: "#b85300" },
  note: { label: "Note", color: "#0b57d0" },
};

function paintPath(context, fillStyle, strokeStyle, lineWidth = 2) {
  Object.assign(context, { fillStyle, strokeStyle, lineWidth });
  context.fill();
  context.stroke();
}

export function drawDot(context, [x, y], color) {
  context.beginPath();
  context.arc(x, y, 8, 0, 2 * Math.PI);
  paintPath(context, color, "#fff");
}

export function drawRing(context, [x, y], color) {
  context.beginPath();
  context.arc(x, y, 15, 0, 2 * Math.PI);
  paintPath(context, "#0000", "#fff", 8);
  paintPath(context, "#0000", color, 4);
}

export function drawDrone(context, [x, y], isRecent) {
  context.beginPath();
  context.moveTo(x, y - 8);
  context.lineTo(x + 7, y + 5);
  context.lineTo(x - 7, y + 5);
  context.closePath();
  paintPath(context, isRecent ? "#00c2d6" : "#d5d9de", TEXT_COLOR, 1.5);
}

export function drawRelay(context, [x, y], isRecent) {
  context.beginPath();
  context.moveTo(x, y - 9);
  context.lineTo(x + 9, y);
  context.lineTo(x, y + 9);
  context.lineTo(x - 9, y);
  context.closePath();
  paintPath(context, isRecent ? "#7fe04a" : "#d5d9de", TEXT_COLOR, 1.5);
}

export function drawStairs(context, lines) {
  context.beginPath();
  for (const [first, ...others] of lines) {
    context.moveTo(...first);
    for (const point of others) context.lineTo(...point);
  }
  paintPath(context, "#0000", TEXT_COLOR, 1.5);
}

export const OPENING_COLOR = "#ff6a00";

export function drawOpening(context, [x, y]) {
  context.beginPath();
  context.arc(x, y, 9, 0, 2 * Math.PI);
  paintPath(context, OPENING_COLOR, "#fff");
  drawText(context, [x, y + 1], "?", 13);
}

export function drawUnseenSpace(context, [x, y]) {
  context.beginPath();
  context.rect(x - 8, y - 8, 16, 16);
  paintPath(context, "#fff", OPENING_COLOR, 3);
  drawText(context, [x, y + 1], "?", 13);
}

export function drawLine(context, points, color, width, dash = []) {
  context.beginPath();
  for (const point of points) context.lineTo(...point);
  Object.assign(context, { lineJoin: "round", strokeStyle: "#fff", lineWidth: width + 3 });
  context.setLineDash(dash);
  context.stroke();
  Object.assign(context, { strokeStyle: color, lineWidth: width });
  context.stroke();
  context.setLineDash([]);
}

/** Draws dark text with a white outline, centred on (x, y). */
function formatFont(sizePx) {
  return `bold ${sizePx}px system-ui, sans-serif`;
}

/** Returns the width in pixels that `drawText` needs. */
export function measureText(context, text, sizePx) {
  context.font = formatFont(sizePx);
  return context.measureText(text).width;
}

export function drawText(context, [x, y], text, sizePx) {
  Object.assign(context, {
    font: formatFont(sizePx),
    textAlign: "center",
    textBaseline: "middle",
  });
  Object.assign(context, {
    strokeStyle: "#fff",
    lineWidth: 4,
    lineJoin: "round",
    fillStyle: TEXT_COLOR,
  });
  context.strokeText(text, x, y);
  context.fillText(text, x, y);
}
