// What the tests begin with: a real cluster, trades on it, and a browser.
//
// Nothing here waits for a fixed time. Each step waits for what it expects, for up to PATIENCE_MS.

import assert from "node:assert/strict";
import { execFile, spawn } from "node:child_process";
import { existsSync, mkdirSync, mkdtempSync, openSync, readFileSync, rmSync } from "node:fs";
import { delimiter, join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";
import { chromium } from "playwright-core";

const PATIENCE_MS = 180_000;
const TARGET = fileURLToPath(new URL("../../target", import.meta.url));
const CRANK = join(TARGET, "debug/crank");
export const app = (name) => join(TARGET, `apps/${name}.wasm`);

/** It waits on a pipe, which the system closes however this process ends. $1 is a process group. */
const CLEANER = `read -r _; kill -s KILL -- "-$1"
  for _ in 1 2 3 4 5; do rm -rf "$2" && break; sleep 1; done`;

/** On a busy machine a replay at the lowest priority would starve, and a request time out. */
const UNHURRIED = ["--explain-niceness", "0", "--request-timeout-ms", "170000"];

/** For tests that do not retry: no election may come between a question and its answer. */
export const CALM = ["--election-ms", "20000"];

export async function until(what, look) {
  for (const end = Date.now() + PATIENCE_MS; Date.now() < end; await sleep(100)) {
    const found = await look();
    if (found) return found;
  }
  assert.fail(`gave up waiting for ${what}`);
}

export class Cluster {
  #cleaners = [];

  /** Three nodes and four kernels that run Tidewater's workflow, unless the flags say otherwise. */
  static async start(...flags) {
    const cluster = new Cluster();
    mkdirSync(join(TARGET, "tmp"), { recursive: true });
    const folder = (cluster.folder = mkdtempSync(join(TARGET, "tmp/console-")));
    const dev = [CRANK, "dev", "--dir", folder, "--port", "0"];
    if (!flags.includes("--app")) dev.push("--app", app("tidewater-five"));
    const started = cluster.spawn("dev", [...dev, "--allow-faults", ...UNHURRIED, ...flags]);
    const description = join(folder, "cluster.json");
    await until("the cluster", () => {
      assert.equal(started.exitCode, null, cluster.log("dev"));
      return existsSync(description);
    });
    return Object.assign(cluster, JSON.parse(readFileSync(description, "utf8")));
  }

  /** Starts a program that cannot outlive this process. */
  spawn(name, [program, ...words]) {
    const log = openSync(join(this.folder, `${name}.out`), "a");
    const options = { detached: true, stdio: ["ignore", log, log], env: this.#environment() };
    const child = spawn(program, words, options);
    const cleaner = spawn("sh", ["-c", CLEANER, "cleaner", child.pid, this.folder], {
      detached: true,
      stdio: ["pipe", "ignore", "ignore"],
    });
    [child, cleaner, cleaner.stdin].forEach((it) => it.unref());
    this.#cleaners.push(cleaner);
    return child;
  }

  #environment() {
    const CRANK_URL = this.nodes?.map((node) => node.url).join(",");
    const ours = { CRANK_URL, CRANK_TOKEN: this.token, CRANK_CA_CERT: this.ca_cert };
    const given = Object.entries(ours).filter(([, value]) => value);
    const { PATH, CRANK_SIGN_ON } = process.env;
    return {
      PATH,
      CRANK_SIGN_ON,
      CRANK_TIMEOUT_MS: PATIENCE_MS,
      ...this.aws,
      ...Object.fromEntries(given),
    };
  }

  stop = () => this.#cleaners.forEach((cleaner) => cleaner.stdin.end());
  log = (name) => readFileSync(join(this.folder, `${name}.out`), "utf8");
  url = (node) => this.nodes[node - 1].url;
  kill = (node) => process.kill(this.nodes[node - 1].pid, "SIGKILL");

  restart(node) {
    this.nodes[node - 1].pid = this.spawn(`node${node}`, this.nodes[node - 1].command).pid;
  }

  /** Replaces a cluster of one node with one that is restored from an export. */
  async restore(folder) {
    const [node] = this.nodes;
    const answers = (path) =>
      fetch(node.url + path).then(
        (it) => it.ok,
        () => false,
      );
    this.kill(1);
    await until("its end", async () => !(await answers("/healthz")));
    rmSync(node.data_dir, { recursive: true });
    node.command.push("--restore", folder);
    this.restart(1);
    await until("the restore", () => answers("/readyz"));
  }

  /** What a command reports. Unless `mayFail`, it must succeed. */
  async crank(words, { mayFail = false } = {}) {
    const run = promisify(execFile)(CRANK, [...words, "--json"], { env: this.#environment() });
    const ended = await run.catch((error) => (mayFail ? error : assert.fail(error.stdout + error)));
    return JSON.parse(ended.stdout);
  }

  call(actor, method, argument, options) {
    const json = typeof argument === "string" ? argument : JSON.stringify(argument);
    return this.crank(["call", actor, method, json], options);
  }

  /** Keeps up Tidewater's traffic until the cluster is stopped. */
  async trade(load = "--firms 100 --contracts 1000 --rate 200") {
    const words = `load --skew clearing --seconds 3600 --timeout-ms ${PATIENCE_MS} --seed 1 ${load}`;
    const started = this.spawn("load", [join(TARGET, "debug/tidewater"), ...words.split(" ")]);
    await until("trading", () => {
      assert.equal(started.exitCode, null, this.log("load"));
      return this.log("load").includes("trading");
    });
  }

  /** Opens a buyer, a seller and their contract, each on a kernel of its own. */
  async openMarket(suffix = "") {
    const kernels = [];
    const open = async (stem, argument) => {
      for (let number = 1; ; number++) {
        const name = stem + suffix + number;
        const { kernel } = await this.call(name, "open", argument);
        if (!kernels.includes(kernel)) return (kernels.push(kernel), name);
      }
    };
    const buyer = await open("firm/harbour", { cash: 1_000_000, holdings: {} });
    const seller = await open("firm/meridian", { cash: 0, holdings: { ACME: 5000 } });
    const terms = { buyer: buyer.slice(5), seller: seller.slice(5), symbol: "ACME" };
    return { buyer, seller, contract: await open("contract/acme", terms), kernels };
  }

  /** Starts an S3 server for later commands, and returns the URL of its bucket. */
  async startBucket() {
    assert(
      process.env.MOTO_SERVER,
      "run `cargo xtask test`, or give moto_server's path in MOTO_SERVER",
    );
    this.spawn("moto", [process.env.MOTO_SERVER, "-H", "127.0.0.1", "-p", "0"]);
    const url = await until("moto", () => /Running on (\S+)\n/.exec(this.log("moto"))?.[1]);
    assert((await fetch(`${url}/bucket`, { method: "PUT" })).ok);
    const keys = { AWS_ACCESS_KEY_ID: "test", AWS_SECRET_ACCESS_KEY: "test" };
    this.aws = { AWS_ENDPOINT_URL: url, AWS_REGION: "us-east-1", ...keys };
    return "s3://bucket";
  }

  /** Exports the history, and returns the address of `crank console` on it. */
  async openExport(folder = join(this.folder, "export")) {
    await this.crank(["history", "export", folder]);
    this.spawn("offline", [CRANK, "console", folder]);
    return until("crank console", () => /http:\S+\/(?= )/.exec(this.log("offline"))?.[0]);
  }
}

export function launch() {
  const names = ["chromium", "chromium-browser", "google-chrome"];
  const places = process.env.PATH.split(delimiter).flatMap((it) =>
    names.map((name) => join(it, name)),
  );
  const executablePath = process.env.CHROMIUM ?? places.find(existsSync);
  assert(executablePath, "install Chromium, or give its path in CHROMIUM");
  return chromium.launch({ executablePath, args: ["--disable-gpu"], timeout: PATIENCE_MS });
}

/**
 * A tab of its own. `faults` collects what no test should ever see: an exception, a breach of the
 * content security policy, or a request to anywhere but `url` and `options.alsoAsks`.
 */
export async function open(browser, url, options = {}) {
  const viewport = { width: 1440, height: 900 };
  const page = await browser.newPage({ viewport, ignoreHTTPSErrors: true, ...options });
  page.setDefaultTimeout(PATIENCE_MS);
  page.faults = [];
  page.asked = [];
  page.on("pageerror", (error) => page.faults.push(error.message));
  page.on("console", (line) => {
    const isFault = line.type() === "error" && !line.text().startsWith("Failed to load resource");
    if (isFault) page.faults.push(line.text());
  });
  page.on("request", (request) => {
    page.asked.push(request.url());
    const origins = [new URL(url).origin, options.alsoAsks];
    if (!origins.includes(new URL(request.url()).origin)) page.faults.push(request.url());
  });
  await options.prepare?.(page);
  const policy = (await page.goto(url)).headers()["content-security-policy"];
  assert.match(policy, /default-src 'none'/);
  assert(!(await page.content()).includes("built without"), "run `cargo xtask test`, to embed it");
  return page;
}

/** Runs a test's steps in a tab. If one fails, it tells what the page said. */
export async function visit(browser, url, steps, options) {
  const page = await open(browser, url, options);
  try {
    await steps(page);
    assert.deepEqual(page.faults, []);
  } catch (error) {
    console.error(page.url(), page.faults, await page.locator("body").innerText());
    throw error;
  } finally {
    await page.context().close();
  }
}

/** Waits until some element of a locator has this text. */
export const shows = (locator, hasText) => locator.filter({ hasText }).first().waitFor();

export const panel = (page, name) => page.getByRole("region", { name, exact: true });

/** Goes somewhere as a user at a keyboard would. */
export async function search(page, words) {
  await page.locator("main[tabindex]").focus();
  await page.keyboard.press("/");
  await page.keyboard.insertText(words);
  await page.keyboard.press("Enter");
}
