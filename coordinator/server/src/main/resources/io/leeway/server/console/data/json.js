// JSON has no infinity, so the open end of an interval arrives as "Infinity" or "-Infinity".

export function parse(text) {
  return JSON.parse(text, (key, value) =>
    (key === "lo" || key === "hi") && /^-?Infinity$/.test(value) ? Number(value) : value,
  );
}
