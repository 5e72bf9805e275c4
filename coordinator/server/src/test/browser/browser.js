// Gives each test a fresh page of headless Chromium, and keeps a screenshot of how it ended.

import assert from "node:assert/strict";
import { after, afterEach, before, beforeEach, test } from "node:test";
import { fileURLToPath } from "node:url";
import { chromium } from "playwright-core";

export const SCREENSHOTS = fileURLToPath(new URL("../../../target/console/", import.meta.url));
export const PATIENCE_MS = 40_000;

export let page;

/** The one place to which the page may send requests. */
let origin;

export const useOrigin = (url) => (origin = url);
export const visit = (route) => page.goto(`${origin}/#/${route}`);
export const ask = (question) => visit(`ask/${encodeURIComponent(question)}`);
export const press = (name) => page.getByRole("button", { name, exact: true }).last().click();
export const see = (selector, hasText) => page.locator(selector, { hasText }).first().waitFor();

/** `start` starts the processes, and resolves to the origin at which each test begins. */
export function useBrowser(start) {
  let browser;
  let usualOrigin;
  let complaints;

  before(async () => {
    usualOrigin = await start();
    browser = await chromium.launch({
      executablePath: process.env.CHROMIUM ?? "/usr/bin/chromium",
    });
  });

  after(() => browser?.close());

  beforeEach(async () => {
    origin = usualOrigin;
    complaints = [];
    page = await browser.newPage({
      viewport: { width: 1440, height: 900 },
      ignoreHTTPSErrors: true,
    });
    page.setDefaultTimeout(PATIENCE_MS);
    page.on("pageerror", (error) => complaints.push(error.stack));
    page.on(
      "console",
      (line) => /Policy|Trusted|attribute/.test(line.text()) && complaints.push(line.text()),
    );
    page.on("request", (sent) => sent.url().startsWith(origin) || complaints.push(sent.url()));
  });

  afterEach(async ({ name }) => {
    await page.screenshot({ path: `${SCREENSHOTS}${name.replace(/\W+/g, "-")}.png` });
    await page.close();
    assert.deepEqual(complaints, []);
  });
}

/** A test of a known issue. It passes only if it gets as far as an assertion, and that fails. */
export function expectedToFail(bug, name, body) {
  test(`expected to fail (bug ${bug}): ${name}`, (t) =>
    assert.rejects(() => body(t), assert.AssertionError, `bug ${bug} no longer shows`));
}

/** Holds back the requests that match. Resolves to a function that lets them go. */
export async function hold(pattern, method = "GET") {
  let release;
  const released = new Promise((resolve) => (release = resolve));
  await page.route(pattern, async (route) => {
    await (route.request().method() === method && released);
    await route.continue();
  });
  return release;
}
