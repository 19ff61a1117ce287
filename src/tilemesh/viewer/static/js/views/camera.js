// A perspective camera that orbits a target, with z up.

const FOCAL_LENGTH = 2.4; // In half heights of the viewport: a vertical field of 45 degrees.
const FIT_MARGIN = 1.04;
const ORBIT_RAD_PER_PX = 0.007;

function dotVectors(a, b) {
  return a[0] * b[0] + a[1] * b[1] + a[2] * b[2];
}

export function getFocalPixels(height) {
  return (FOCAL_LENGTH * height) / 2;
}

export class Camera {
  target = [0, 0, 0];
  distance = 1;
  yaw = 0;
  pitch = 0;

  /** Returns the unit vectors right, up and forward, and the eye's position. */
  getFrame() {
    const [sinYaw, cosYaw] = [Math.sin(this.yaw), Math.cos(this.yaw)];
    const [sinPitch, cosPitch] = [Math.sin(this.pitch), Math.cos(this.pitch)];
    const forward = [-sinYaw * cosPitch, cosYaw * cosPitch, -sinPitch];
    return {
      right: [cosYaw, sinYaw, 0],
      up: [-sinYaw * sinPitch, cosYaw * sinPitch, cosPitch],
      forward,
      eye: this.target.map((value, axis) => value - forward[axis] * this.distance),
    };
  }

  /** Returns the column-major matrix from world to clip coordinates. */
  getMatrix(aspect, farM) {
    const { right, up, forward, eye } = this.getFrame();
    const nearM = this.distance / 50;
    const createRow = (axis, scale, offset = 0) => [
      ...axis.map((value) => value * scale),
      offset - dotVectors(axis, eye) * scale,
    ];
    const rows = [
      createRow(right, FOCAL_LENGTH / aspect),
      createRow(up, FOCAL_LENGTH),
      createRow(forward, (farM + nearM) / (farM - nearM), (-2 * farM * nearM) / (farM - nearM)),
      createRow(forward, 1),
    ];
    return [0, 1, 2, 3].flatMap((column) => rows.map((row) => row[column]));
  }

  /** Returns a function from a sphere to its distance, or to Infinity if it is out of view. */
  createSphereTest(aspect) {
    const { right, up, forward, eye } = this.getFrame();
    return (center, radiusM) => {
      const offset = center.map((value, axis) => value - eye[axis]);
      const depth = dotVectors(offset, forward);
      const isInside = (axis, slope) =>
        Math.abs(dotVectors(offset, axis)) - slope * depth < radiusM * Math.hypot(1, slope);
      const isInView = isInside(right, aspect / FOCAL_LENGTH) && isInside(up, 1 / FOCAL_LENGTH);
      return isInView ? Math.hypot(...offset) : Infinity;
    };
  }

  /** Returns the pixel of `position` in a viewport of that size, or null behind the camera. */
  projectPoint(position, width, height) {
    const { right, up, forward, eye } = this.getFrame();
    const offset = position.map((value, axis) => value - eye[axis]);
    const depth = dotVectors(offset, forward);
    if (depth <= 0) return null;
    const scale = getFocalPixels(height) / depth;
    return [
      width / 2 + dotVectors(offset, right) * scale,
      height / 2 - dotVectors(offset, up) * scale,
    ];
  }

  /** Returns the position at `rangeM` from the eye along the ray through a pixel. */
  unprojectPoint([left, top], width, height, rangeM) {
    const { right, up, forward, eye } = this.getFrame();
    const [x, y] = [left - width / 2, height / 2 - top].map(
      (value) => (2 * value) / (FOCAL_LENGTH * height),
    );
    const scale = rangeM / Math.hypot(x, y, 1);
    return eye.map(
      (value, axis) => value + (forward[axis] + right[axis] * x + up[axis] * y) * scale,
    );
  }

  /** Sets the least distance at which all `positions` are in a viewport of that aspect ratio. */
  fitPositions(positions, aspect) {
    const { right, up, forward } = this.getFrame();
    const distances = positions.map((position) => {
      const offset = position.map((value, axis) => value - this.target[axis]);
      const [x, y] = [dotVectors(offset, right) / aspect, dotVectors(offset, up)].map(Math.abs);
      return FIT_MARGIN * FOCAL_LENGTH * Math.max(x, y) - dotVectors(offset, forward);
    });
    this.distance = Math.max(...distances);
  }

  /** Multiplies the distance by `scale`, and keeps the position `anchor` at the same pixel. */
  scaleDistance(scale, anchor) {
    this.target = this.target.map((value, axis) => anchor[axis] + (value - anchor[axis]) * scale);
    this.distance *= scale;
  }

  orbitTarget([dx, dy]) {
    this.yaw -= dx * ORBIT_RAD_PER_PX;
    this.pitch = Math.min(Math.max(this.pitch + dy * ORBIT_RAD_PER_PX, -0.2), 1.55);
  }

  /** Moves the target horizontally by a drag in a viewport of `height` pixels. */
  panTarget([dx, dy], height) {
    const scale = (2 * this.distance) / (FOCAL_LENGTH * height);
    const [sinYaw, cosYaw] = [Math.sin(this.yaw), Math.cos(this.yaw)];
    this.target[0] -= (dx * cosYaw + dy * sinYaw) * scale;
    this.target[1] -= (dx * sinYaw - dy * cosYaw) * scale;
  }
}
