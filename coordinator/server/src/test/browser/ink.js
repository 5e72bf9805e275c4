// Reads charts from pictures of the page, so that a mark counts only if a person could see it.

/** The light theme's colours. A shade is a colour that is mostly transparent, over white. */
export const INK = {
  bounded: { rgb: [0x0b, 0x7a, 0x73], tolerance: 24 },
  spike: { rgb: [0x74, 0x44, 0xd6], tolerance: 24 },
  estimate: { rgb: [0x17, 0x21, 0x2b], tolerance: 64 },
  threshold: { rgb: [0xc2, 0x34, 0x3c], tolerance: 24 },
  widenedShade: { rgb: [0xfe, 0xf2, 0xdf], tolerance: 2 },
  firstGroup: { rgb: [0x2f, 0x7e, 0xd8], tolerance: 24 },
  secondGroup: { rgb: [0x0f, 0x9d, 0x8a], tolerance: 24 },
  thirdGroup: { rgb: [0x92, 0x57, 0xd8], tolerance: 24 },
};

/** Where the first pixel of some ink is on the page, or null. The chart's axes are not looked at. */
export async function findInk(page, chart, ink) {
  const plot = page.locator(`${chart} .u-over`);
  await plot.evaluate((element) => element.scrollIntoView({ block: "nearest" }));
  const clip = await plot.boundingBox();
  if (!clip) {
    return null;
  }
  const picture = await page.screenshot({ clip });
  const found = await page.evaluate(firstPixel, { png: picture.toString("base64"), ...ink });
  return found && { x: clip.x + found.x, y: clip.y + found.y };
}

/** Runs in the browser, which can decode a PNG. */
async function firstPixel({ png, rgb, tolerance }) {
  const bytes = Uint8Array.from(atob(png), (letter) => letter.charCodeAt(0));
  const image = await createImageBitmap(new Blob([bytes]));
  const canvas = new OffscreenCanvas(image.width, image.height).getContext("2d");
  canvas.drawImage(image, 0, 0);
  const { data, width } = canvas.getImageData(0, 0, image.width, image.height);
  for (let pixel = 0; 4 * pixel < data.length; pixel++) {
    if (rgb.every((level, channel) => Math.abs(data[4 * pixel + channel] - level) <= tolerance)) {
      return { x: pixel % width, y: Math.floor(pixel / width) };
    }
  }
  return null;
}
