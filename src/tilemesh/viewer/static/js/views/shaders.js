// GLSL for the 3D view. One program draws the surface, the plan's mask, and ranges for picking.

/** The alpha byte of a texel of the mask. 0 is transparent. */
export const MaskPattern = { STRIPES: 1, DOTS: 2, SOLID: 3 };

export const VERTEX_SHADER = `#version 300 es
uniform mat4 worldToClip;
layout(location = 0) in vec3 position;
layout(location = 1) in vec4 color; // On a textured mesh, red and green are texture coordinates.
out vec3 worldPosition;
out vec3 surfaceColor;

void main() {
  worldPosition = position;
  surfaceColor = color.rgb;
  gl_Position = worldToClip * vec4(position, 1.0);
}`;

export const FRAGMENT_SHADER = `#version 300 es
precision highp float;
uniform vec3 eye;
uniform vec3 clipMinimum;
uniform float clipMaximumZ;
uniform bool isPicking;
uniform bool isMask;
uniform bool isHoleClosed;
uniform vec4 tint;
uniform bool isTextured;
uniform sampler2D image; // The mask, or a mesh's atlas.
uniform vec4 maskBox;
in vec3 worldPosition;
in vec3 surfaceColor;
out vec4 result;

const vec3 LIGHT = normalize(vec3(0.45, -0.3, 0.85));

void main() {
  vec3 normal = normalize(cross(dFdx(worldPosition), dFdy(worldPosition)));
  if (any(lessThan(worldPosition, clipMinimum)) || worldPosition.z > clipMaximumZ) discard;
  if (isMask) {
    vec4 texel = texture(image, (worldPosition.xy - maskBox.xy) / maskBox.zw);
    int pattern = int(round(texel.a * 255.0));
    bool isDot = !isPicking && all(lessThan(mod(gl_FragCoord.xy, 6.0), vec2(2.0)));
    if (pattern == 0 || (pattern == ${MaskPattern.DOTS} && !isDot && !isHoleClosed)) discard;
    float stripeShade = mod(gl_FragCoord.x - gl_FragCoord.y, 12.0) < 4.0 ? 0.35 : 0.65;
    result = vec4(texel.rgb * (pattern == ${MaskPattern.STRIPES} ? stripeShade : 1.0), 1.0);
  } else {
    vec3 color = isTextured ? textureLod(image, surfaceColor.rg, 0.0).rgb : surfaceColor;
    float shade = 0.72 + 0.55 * dot(normal, LIGHT);
    // The gamma lifts dark concrete for a screen in daylight; unobserved sides are dimmed.
    result = vec4(pow(color, vec3(0.7)) * shade * (gl_FrontFacing ? 1.0 : 0.6), 1.0);
    result.rgb = mix(result.rgb, tint.rgb, tint.a);
  }
  if (isPicking) {
    uint rangeMm = uint(distance(worldPosition, eye) * 1000.0);
    result = vec4(vec3((uvec3(rangeMm) >> uvec3(0, 8, 16)) & 255u) / 255.0, 1.0);
  }
}`;
