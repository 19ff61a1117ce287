// Everything drawn over the map, in both the plan and the 3D view.
//
// A view provides `projectPoint(position)`, which returns CSS pixels or null, and
// `isFloorShown(floor)`.

import { KIND_COLORS, listShownFindings } from "../findings.js";
import { formatChangeTime, formatClearance, formatLength } from "../format.js";
import { getTileOrigin } from "../grid.js";
import { formatLabel, listAllVersions } from "../markers.js";
import { findDeckSide, findMarkerSide, findPointFloor, isOnPlan } from "../plan_data.js";
import { drawNorthArrow } from "../site.js";
import { state } from "../store.js";
import { LabelLayer } from "./labels.js";
import { STRETCH_STYLES, intersectStretches, splitSegments } from "./route_line.js";
import {
  MARKER_KINDS,
  TEXT_COLOR,
  drawDot,
  drawDrone,
  drawLine,
  drawRelay,
  drawRing,
} from "./symbols.js";

const COLORS = {
  route: "#008a3c",
  tightest: "#b85300",
  failure: "#b3121f",
  tool: "#0b57d0",
  uncompared: "#7a1fa2",
};

export class Overlay {
  #context;
  #view;
  #labels;

  constructor(context, view) {
    this.#context = context;
    this.#view = view;
    this.#labels = new LabelLayer(context);
  }

  drawOverlay() {
    const { status, layout, selection } = state;
    this.#drawSwarm();
    for (const region of status.stalled_regions) {
      if (!region.floors.includes(state.floor)) continue;
      this.#drawRegion({ ...region, floor: state.floor }, COLORS.failure, `Stalled ${region.shard}`);
    }
    const comparison = state.tool === "changes" ? state.comparison : null;
    if (comparison) this.#drawUncomparedTiles(comparison.floors[state.floor]);
    for (const change of comparison?.changes ?? state.changes) {
      this.#drawRegion(change, TEXT_COLOR, `Changed ${formatChangeTime(change)}`);
    }
    const region = status.priority_region;
    if (region && !region.verifies_floor) this.#drawRegion(region, COLORS.tool, "Priority");
    if (state.route?.points) this.#drawSegments(splitSegments(state.route.points));
    this.#drawSymbol(drawDot, { position: layout.entrance }, TEXT_COLOR, "Entrance");
    if (state.routeStart) this.#drawPoint(drawDot, state.routeStart, COLORS.route, "Start");
    if (state.routeTarget) this.#drawRouteSymbols(state.route, state.routeTarget);
    this.#drawMeasurement(state.measurement);
    if (state.tool === "picture" && state.camera) this.#drawCamera(state.camera);
    for (const finding of listShownFindings()) this.#drawFinding(finding);
    for (const marker of listAllVersions()) {
      const { color } = MARKER_KINDS[marker.kind];
      this.#drawPoint(drawDot, marker, color, formatLabel(marker), findMarkerSide(marker));
    }
    for (const draft of state.drafts) {
      this.#drawPoint(drawRing, draft, MARKER_KINDS[draft.kind].color, "Not saved");
    }
    if (selection) this.#drawSymbol(drawRing, selection, COLORS.tool);
    drawNorthArrow(this.#context, this.#view);
    this.#labels.drawLabels();
  }

  /** Draws at a point if its floor or surface is shown. The label names any floor but the selected one. */
  #drawSymbol(draw, { position, floor = findPointFloor(position) }, color, text) {
    const isShown = this.#view.isFloorShown(floor) || isOnPlan(position);
    const point = isShown && this.#view.projectPoint(position);
    if (!point) return;
    draw?.(this.#context, point, color);
    if (text)
      this.#labels.addLabel(point, floor === state.floor ? text : `${text}, floor ${floor}`, color);
  }

  /** Like `#drawSymbol`, but the label also says if `point` is on another deck of its floor. */
  #drawPoint(draw, point, color, text, deckSide = findDeckSide(point)) {
    this.#drawSymbol(draw, point, color, [text, deckSide].filter(Boolean).join(", "));
  }

  #drawPath(positions, ...style) {
    const points = positions.map((position) => this.#view.projectPoint(position));
    if (!points.every(Boolean)) return;
    drawLine(this.#context, points, ...style);
    this.#labels.reservePath(points);
  }

  /** Only the selected floor's drones are drawn, since the overlay shows through the slabs. */
  #drawSwarm() {
    for (const drone of state.status.drones) {
      const point = drone.floor === state.floor && this.#view.projectPoint(drone.position);
      if (point) (drone.is_relay ? drawRelay : drawDrone)(this.#context, point, drone.is_recent);
      if (!point || state.tool !== "roster") continue;
      const isSelected = drone.name === state.selectedDrone?.name;
      if (isSelected) this.#drawSymbol(drawRing, drone, COLORS.tool, drone.name);
      else if (!drone.is_recent) this.#drawSymbol(null, drone, COLORS.failure, drone.name);
    }
  }

  /** A person has a question mark until an operator has confirmed it. */
  #drawFinding({ id, kind, label, floor, position, state: findingState }) {
    const [point, color] = [{ floor, position }, KIND_COLORS[kind]];
    const text = kind === "person" && findingState !== "confirmed" ? `${label}?` : label;
    const isSelected = id === state.selectedFinding?.id;
    if (isSelected) this.#drawSymbol(drawRing, point, color);
    const hasLabel = kind === "person" || isSelected || findingState !== "open";
    if (hasLabel) this.#drawPoint(drawDot, point, color, text);
    else this.#drawSymbol(drawDot, point, color);
  }

  #drawRegion({ floor, minimum: [x0, y0], maximum: [x1, y1], level_m: levelM }, color, label) {
    if (!this.#view.isFloorShown(floor)) return;
    const z = levelM ?? state.layout.floors[floor].level_m;
    const corners = [x0, x1, x1, x0, x0].map((x, index) => [x, index & 2 ? y1 : y0, z]);
    this.#drawPath(corners, color, 4, [14, 6]);
    const anchor = { floor, position: [(x0 + x1) / 2, y1, z] };
    if (levelM === undefined) this.#drawSymbol(null, anchor, color, label);
    else this.#drawPoint(null, anchor, color, label);
  }

  /** Crosses out each tile. */
  #drawUncomparedTiles({ floor, uncompared_tiles: tiles }) {
    const [[width, depth], z] = [state.layout.tile_size_m, state.layout.floors[floor].level_m];
    for (const [x, y] of tiles.map(getTileOrigin)) {
      const getCorner = (index) => [x + (index & 1) * width, y + (index >> 1) * depth, z];
      this.#drawPath([0, 3, 2, 1, 0, 2, 3, 1].map(getCorner), COLORS.uncompared, 2);
    }
  }

  /** The selected floor's segments are solid; other visible or adjacent ones are dotted. */
  #drawSegments(segments) {
    const isSelected = (segment) => segment?.floor === state.floor && !segment.deckSide;
    segments.forEach((segment, index) => {
      const [previous, next] = [segments[index - 1], segments[index + 1]];
      if (isSelected(segment)) {
        this.#drawPath(segment.points, COLORS.route, 6);
        this.#drawStretches(segment, true);
        for (const [other, position, word] of [
          [previous, segment.points[0], "From"],
          [next, segment.points.at(-1), "To"],
        ]) {
          const anchor = { floor: segment.floor, position };
          const name = other?.deckSide ? `level ${other.deckSide}` : `floor ${other?.floor}`;
          if (other) this.#drawSymbol(null, anchor, COLORS.route, `${word} ${name}`);
        }
      } else if (
        this.#view.isFloorShown(segment.floor) ||
        isSelected(previous) ||
        isSelected(next)
      ) {
        this.#drawPath(segment.points, COLORS.route, 3, [4, 6]);
        this.#drawStretches(segment, false);
      }
    });
  }

  /** Covers the line wherever it is not safe. On the selected floor, each stretch gets a label. */
  #drawStretches(segment, isSelected) {
    for (const [key, { label, color, dash }] of Object.entries(STRETCH_STYLES)) {
      for (const points of intersectStretches(segment, state.route[key])) {
        if (isSelected) this.#drawPath(points, "#ffffff", 6);
        this.#drawPath(points, color, ...(isSelected ? [6, dash] : [3, [4, 6]]));
        const anchor = { floor: segment.floor, position: points[points.length >> 1] };
        if (isSelected) this.#drawSymbol(dash.length ? null : drawRing, anchor, color, label);
      }
    }
  }

  #drawRouteSymbols(route, target) {
    if (route?.tightest) {
      const label = `Tightest: ${formatClearance(route.tightest.width_m)} wide`;
      this.#drawPoint(drawRing, route.tightest, COLORS.tightest, label);
    }
    if (route?.closest_point) {
      this.#drawPoint(
        drawRing,
        { position: route.closest_point },
        COLORS.route,
        "Closest reachable",
      );
    }
    if (route?.message) this.#drawPoint(drawDot, target, COLORS.failure, "No route");
    else if (route?.hazards?.length) {
      const { color } = STRETCH_STYLES.hazard_stretches;
      this.#drawPoint(drawDot, target, color, "Target, past a hazard");
    } else this.#drawPoint(drawDot, target, COLORS.route, "Target");
  }

  #drawCamera(camera) {
    if (camera.lookAt && this.#view.isFloorShown(camera.floor)) {
      this.#drawPath([camera.position, camera.lookAt], COLORS.tool, 3, [4, 6]);
    }
    this.#drawSymbol(drawDot, camera, COLORS.tool, "Camera");
  }

  #drawMeasurement(ends) {
    if (!ends.some((end) => this.#view.isFloorShown(end.floor))) return;
    const [first, second] = ends.map((end) => end.position);
    if (second) this.#drawPath([first, second], COLORS.tool, 3);
    // Only an end that the tablet has resolved has a kind.
    if (ends[1]?.kind) {
      const position = first.map((value, axis) => (value + second[axis]) / 2);
      const length = Math.hypot(...first.map((value, axis) => value - second[axis]));
      const bound = ends.some((end) => end.kind === "unmapped_bottom") ? "At least " : "";
      const label = bound + formatLength(length);
      this.#drawSymbol(null, { floor: state.floor, position }, COLORS.tool, label);
    }
    for (const end of ends) this.#drawSymbol(drawDot, end, COLORS.tool);
  }
}
