// Symbols and labels at screen positions, in CSS pixels.

const INK = "#12161c";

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

export function drawDot(context, [x, y], radius, color) {
  context.beginPath();
  context.arc(x, y, radius, 0, 2 * Math.PI);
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
  paintPath(context, isRecent ? "#00c2d6" : "#d5d9de", INK, 1.5);
}

export function drawRelay(context, [x, y], isRecent) {
  context.beginPath();
  context.moveTo(x, y - 9);
  context.lineTo(x + 9, y);
  context.lineTo(x, y + 9);
  context.lineTo(x - 9, y);
  context.closePath();
  paintPath(context, isRecent ? "#7fe04a" : "#d5d9de", INK, 1.5);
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

/** Draws `text` in a box `offset` pixels below (x, y), kept inside the canvas's width. */
export function drawLabel(context, [x, y], text, color, offset = -30) {
  Object.assign(context, { font: "bold 15px system-ui, sans-serif", textAlign: "center", textBaseline: "middle" });
  const width = context.measureText(text).width + 16;
  const limit = context.canvas.clientWidth;
  if (x < 0 || x > limit) return;
  const center = Math.min(Math.max(x, width / 2 + 2), limit - width / 2 - 2);
  context.beginPath();
  context.roundRect(center - width / 2, y + offset - 12, width, 24, 6);
  paintPath(context, color, "#fff", 1.5);
  context.fillStyle = "#fff";
  context.fillText(text, center, y + offset + 1);
}

export function drawMarker(context, point, marker) {
  const { label, color } = MARKER_KINDS[marker.kind];
  drawDot(context, point, 8, color);
  drawLabel(context, point, `${label} ${marker.id}`, color, -23);
}
