// Everything drawn over the map, in both the plan and the 3D view.
//
// A view provides `projectPoint(position)`, which returns CSS pixels or null, and
// `isFloorShown(floor)`.

import { formatClearance, formatLength } from "../format.js";
import { findFloor } from "../grid.js";
import { state } from "../store.js";
import { drawDot, drawDrone, drawLabel, drawLine, drawMarker, drawRelay, drawRing } from "./symbols.js";

const COLORS = { route: "#008a3c", tightest: "#b85300", failure: "#b3121f", tool: "#0b57d0", ink: "#12161c" };

/** Calls `draw` with the screen position of `position` if its floor is shown. */
function drawAt(view, position, draw, floor = findFloor(position[2])) {
  const point = view.isFloorShown(floor) && view.projectPoint(position);
  if (point) draw(point);
}

function drawPath(context, view, positions, ...style) {
  const points = positions.map((position) => view.projectPoint(position));
  if (points.every(Boolean)) drawLine(context, points, ...style);
}

function drawSwarm(context, view) {
  for (const drone of state.status.drones) {
    const draw = drone.is_relay ? drawRelay : drawDrone;
    drawAt(view, drone.position, (point) => draw(context, point, drone.is_recent), drone.floor);
  }
}

function drawPriorityRegion(context, view) {
  const region = state.status.priority_region;
  if (!region || !view.isFloorShown(region.floor)) return;
  const [[x0, y0], [x1, y1]] = [region.minimum, region.maximum];
  const z = state.layout.floors[region.floor].level_m;
  const corners = [[x0, y0, z], [x1, y0, z], [x1, y1, z], [x0, y1, z], [x0, y0, z]];
  drawPath(context, view, corners, COLORS.tool, 4, [14, 6]);
  drawAt(view, [(x0 + x1) / 2, y1, z], (point) => drawLabel(context, point, "Priority", COLORS.tool, 0));
}

/** Splits a route into legs that each stay on one floor and share their end points. */
function splitLegs(points) {
  const legs = [];
  for (const position of points) {
    const floor = findFloor(position[2]);
    legs.at(-1)?.points.push(position);
    if (legs.at(-1)?.floor !== floor) legs.push({ floor, points: [position] });
  }
  return legs;
}

function drawRoute(context, view) {
  const { route, routeTarget: target } = state;
  if (!target) return;
  const legs = splitLegs(route?.points ?? []);
  const isShown = (leg) => view.isFloorShown(leg.floor);
  for (const leg of legs.filter(isShown)) drawPath(context, view, leg.points, COLORS.route, 6);
  legs.slice(1).forEach((leg, index) => {
    const previous = legs[index];
    if (isShown(leg) === isShown(previous)) return;
    const text = isShown(leg) ? `From floor ${previous.floor}` : `To floor ${leg.floor}`;
    const point = view.projectPoint(leg.points[0]);
    if (point) drawLabel(context, point, text, COLORS.route, isShown(leg) ? 24 : 52);
  });
  if (route?.tightest) {
    const { position, width_m: widthM, headroom_m: headroomM } = route.tightest;
    drawAt(view, position, (point) => {
      drawRing(context, point, COLORS.tightest);
      drawLabel(context, point, `Tightest ${formatClearance(Math.min(widthM, headroomM))}`, COLORS.tightest);
    });
  }
  if (route?.closest_point) {
    drawAt(view, route.closest_point, (point) => {
      drawRing(context, point, COLORS.failure);
      drawLabel(context, point, "Closest reachable", COLORS.failure, 32);
    });
  }
  const [text, color] = route?.message ? ["No route", COLORS.failure] : ["Target", COLORS.route];
  const drawTarget = (point) => {
    drawDot(context, point, 9, color);
    drawLabel(context, point, text, color, -24);
  };
  drawAt(view, target.position, drawTarget, target.floor);
}

function drawMeasurement(context, view) {
  const ends = state.measurement.map((end) => end.position);
  if (!state.measurement.some((end) => view.isFloorShown(end.floor))) return;
  drawPath(context, view, ends, COLORS.tool, 3);
  for (const point of ends.map((end) => view.projectPoint(end))) {
    if (point) drawDot(context, point, 7, COLORS.tool);
  }
  if (ends.length < 2) return;
  const middle = view.projectPoint(ends[0].map((value, axis) => (value + ends[1][axis]) / 2));
  const length = Math.hypot(...ends[0].map((value, axis) => value - ends[1][axis]));
  if (middle) drawLabel(context, middle, formatLength(length), COLORS.tool, -20);
}

export function drawOverlay(context, view) {
  if (!state.status) return;
  drawSwarm(context, view);
  drawPriorityRegion(context, view);
  drawAt(view, state.layout.entrance, (point) => {
    drawDot(context, point, 9, COLORS.ink);
    drawLabel(context, point, "Entrance", COLORS.ink, 24);
  });
  drawRoute(context, view);
  drawMeasurement(context, view);
  for (const marker of state.status.markers) {
    drawAt(view, marker.position, (point) => drawMarker(context, point, marker), marker.floor);
  }
  if (state.selection) {
    const { position, floor } = state.selection;
    drawAt(view, position, (point) => drawRing(context, point, COLORS.tool), floor);
  }
}
