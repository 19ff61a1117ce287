// Canvas sizing for high-density screens.

export function resizeCanvas(canvas, ratio = devicePixelRatio) {
  const [width, height] = [canvas.clientWidth, canvas.clientHeight].map((size) =>
    Math.round(size * ratio),
  );
  if (canvas.width !== width || canvas.height !== height) Object.assign(canvas, { width, height });
}

/** Returns the cleared 2D context of `canvas`, in CSS pixels. */
export function beginDrawing(canvas) {
  resizeCanvas(canvas);
  const context = canvas.getContext("2d");
  context.setTransform(devicePixelRatio, 0, 0, devicePixelRatio, 0, 0);
  context.clearRect(0, 0, canvas.clientWidth, canvas.clientHeight);
  return context;
}
