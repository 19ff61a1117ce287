// WebGL2 resources and draw calls.

import { FRAGMENT_SHADER, VERTEX_SHADER } from "./shaders.js";

function createProgram(gl) {
  const program = gl.createProgram();
  for (const [type, source] of [
    [gl.VERTEX_SHADER, VERTEX_SHADER],
    [gl.FRAGMENT_SHADER, FRAGMENT_SHADER],
  ]) {
    const shader = gl.createShader(type);
    gl.shaderSource(shader, source);
    gl.compileShader(shader);
    gl.attachShader(program, shader);
  }
  gl.linkProgram(program);
  if (!gl.getProgramParameter(program, gl.LINK_STATUS))
    throw new Error(gl.getProgramInfoLog(program));
  return program;
}

/** Returns a framebuffer of one pixel, so that picking leaves the screen unchanged. */
function createPixelFramebuffer(gl) {
  const framebuffer = gl.createFramebuffer();
  gl.bindFramebuffer(gl.FRAMEBUFFER, framebuffer);
  for (const [format, attachment] of [
    [gl.RGBA8, gl.COLOR_ATTACHMENT0],
    [gl.DEPTH_COMPONENT24, gl.DEPTH_ATTACHMENT],
  ]) {
    const renderbuffer = gl.createRenderbuffer();
    gl.bindRenderbuffer(gl.RENDERBUFFER, renderbuffer);
    gl.renderbufferStorage(gl.RENDERBUFFER, format, 1, 1);
    gl.framebufferRenderbuffer(gl.FRAMEBUFFER, attachment, gl.RENDERBUFFER, renderbuffer);
  }
  return framebuffer;
}

function createTexture(gl, { data, width, height }, filter) {
  const texture = gl.createTexture();
  gl.bindTexture(gl.TEXTURE_2D, texture);
  gl.texParameteri(gl.TEXTURE_2D, gl.TEXTURE_MIN_FILTER, filter);
  gl.texParameteri(gl.TEXTURE_2D, gl.TEXTURE_MAG_FILTER, filter);
  gl.texImage2D(gl.TEXTURE_2D, 0, gl.RGBA, width, height, 0, gl.RGBA, gl.UNSIGNED_BYTE, data);
  return texture;
}

/** Returns what `countFacesBelow` needs to skip the faces that the cutaway hides. */
function measureFaces(positions, indices) {
  const faceBottoms = new Float32Array(indices.length / 3);
  const getZ = (index) => positions[3 * indices[index] + 2];
  let maxFaceHeight = 0;
  for (let face = 0; face < faceBottoms.length; face++) {
    const [a, b, c] = [getZ(3 * face), getZ(3 * face + 1), getZ(3 * face + 2)];
    faceBottoms[face] = Math.min(a, b, c);
    maxFaceHeight = Math.max(maxFaceHeight, Math.max(a, b, c) - faceBottoms[face]);
  }
  return { faceBottoms, maxFaceHeight };
}

function countFacesBelow({ faceBottoms }, z) {
  let [low, high] = [0, faceBottoms.length];
  while (low < high) {
    const middle = (low + high) >> 1;
    if (faceBottoms[middle] < z) low = middle + 1;
    else high = middle;
  }
  return low;
}

/** Returns the horizontal rectangle at height `z`, as the argument of `createMesh`. */
function createQuad([x, y, width, depth], z) {
  const [right, top] = [x + width, y + depth];
  return {
    positions: new Float32Array([x, y, z, right, y, z, right, top, z, x, top, z]),
    attributes: new Uint8Array(16),
    indices: new Uint32Array([0, 1, 2, 0, 2, 3]),
  };
}

export class Renderer {
  #gl;
  #program;
  #pickFramebuffer;
  #mask = null;

  constructor(canvas) {
    // Multisampling is slow without a GPU (journal/tablet/decisions/viewer-architecture.md).
    const gl = canvas.getContext("webgl2", { alpha: false, antialias: false });
    if (!gl) throw new Error("this browser has no WebGL2");
    this.#gl = gl;
    this.#program = createProgram(gl);
    this.#pickFramebuffer = createPixelFramebuffer(gl);
    gl.useProgram(this.#program);
    gl.enable(gl.DEPTH_TEST);
    gl.disable(gl.DITHER);
    this.setMask(new Uint8Array(4), 1, 1);
  }

  /** Uploads a mesh: its `attributes` are RGBA, or with an `image` texture coordinates. */
  createMesh({ positions, attributes, indices }, image = null) {
    const gl = this.#gl;
    const mesh = {
      vertexArray: gl.createVertexArray(),
      buffers: [],
      texture: image && createTexture(gl, image, gl.LINEAR),
      ...measureFaces(positions, indices),
    };
    const uploadBuffer = (target, data) => {
      mesh.buffers.push(gl.createBuffer());
      gl.bindBuffer(target, mesh.buffers.at(-1));
      gl.bufferData(target, data, gl.STATIC_DRAW);
    };
    gl.bindVertexArray(mesh.vertexArray);
    uploadBuffer(gl.ARRAY_BUFFER, positions);
    gl.enableVertexAttribArray(0);
    gl.vertexAttribPointer(0, 3, gl.FLOAT, false, 0, 0);
    uploadBuffer(gl.ARRAY_BUFFER, attributes);
    gl.enableVertexAttribArray(1);
    if (image) gl.vertexAttribPointer(1, 2, gl.UNSIGNED_SHORT, true, 0, 0);
    else gl.vertexAttribPointer(1, 4, gl.UNSIGNED_BYTE, true, 0, 0);
    uploadBuffer(gl.ELEMENT_ARRAY_BUFFER, indices);
    return mesh;
  }

  deleteMesh(mesh) {
    this.#gl.deleteVertexArray(mesh.vertexArray);
    this.#gl.deleteTexture(mesh.texture);
    for (const buffer of mesh.buffers) this.#gl.deleteBuffer(buffer);
  }

  setMask(data, width, height) {
    this.#gl.deleteTexture(this.#mask);
    this.#mask = createTexture(this.#gl, { data, width, height }, this.#gl.NEAREST);
  }

  /** `frame` holds the shader's uniforms, `meshes`, `staleMeshes`, and the mask's height `maskZ`. */
  drawFrame(frame) {
    const gl = this.#gl;
    gl.bindFramebuffer(gl.FRAMEBUFFER, null);
    gl.viewport(0, 0, gl.canvas.width, gl.canvas.height);
    this.#drawMeshes(frame, false);
  }

  #drawMeshes(frame, isPicking) {
    const gl = this.#gl;
    const getUniform = (name) => gl.getUniformLocation(this.#program, name);
    const isTextured = getUniform("isTextured");
    const drawMesh = (mesh) => {
      const first = countFacesBelow(mesh, frame.clipMinimum[2] - mesh.maxFaceHeight);
      const stop = countFacesBelow(mesh, frame.clipMaximumZ);
      if (first === stop) return;
      gl.uniform1i(isTextured, Boolean(mesh.texture));
      gl.bindTexture(gl.TEXTURE_2D, mesh.texture ?? this.#mask);
      gl.bindVertexArray(mesh.vertexArray);
      gl.drawElements(gl.TRIANGLES, 3 * (stop - first), gl.UNSIGNED_INT, 12 * first);
    };
    gl.clearColor(...(isPicking ? [0, 0, 0] : [0.09, 0.11, 0.14]), 1);
    gl.clear(gl.COLOR_BUFFER_BIT | gl.DEPTH_BUFFER_BIT);
    gl.uniformMatrix4fv(getUniform("worldToClip"), false, frame.worldToClip);
    gl.uniform3fv(getUniform("eye"), frame.eye);
    gl.uniform3fv(getUniform("clipMinimum"), frame.clipMinimum);
    gl.uniform1f(getUniform("clipMaximumZ"), frame.clipMaximumZ);
    gl.uniform4fv(getUniform("maskBox"), frame.maskBox);
    gl.uniform1i(getUniform("isPicking"), isPicking);
    gl.uniform1i(getUniform("isMask"), false);
    gl.uniform1i(getUniform("isHoleClosed"), frame.isHoleClosed);
    gl.uniform4f(getUniform("tint"), 0, 0, 0, 0);
    frame.meshes.forEach(drawMesh);
    gl.uniform4fv(getUniform("tint"), frame.staleTint);
    frame.staleMeshes.forEach(drawMesh);

    const quad = this.createMesh(createQuad(frame.maskBox, frame.maskZ));
    gl.uniform1i(getUniform("isMask"), true);
    drawMesh(quad);
    this.deleteMesh(quad);
  }

  /** Returns the distance from the eye to the surface at a point in CSS pixels; 0 if none. */
  pickRange(frame, [left, top]) {
    const gl = this.#gl;
    const { clientWidth, clientHeight } = gl.canvas;
    const pixel = new Uint8Array(4);
    gl.bindFramebuffer(gl.FRAMEBUFFER, this.#pickFramebuffer);
    gl.viewport(-Math.floor(left), Math.floor(top) + 1 - clientHeight, clientWidth, clientHeight);
    this.#drawMeshes(frame, true);
    gl.readPixels(0, 0, 1, 1, gl.RGBA, gl.UNSIGNED_BYTE, pixel);
    return (pixel[0] + (pixel[1] << 8) + (pixel[2] << 16)) / 1000;
  }
}
