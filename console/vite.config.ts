import { defineConfig } from "vite";

export default defineConfig({
  // The server embeds three files, by these names.
  build: {
    emptyOutDir: false,
    modulePreload: false,
    rolldownOptions: {
      output: { entryFileNames: "console.js", assetFileNames: "console[extname]" },
    },
  },
  server: { proxy: { "/v1": { target: process.env.CRANK_URL ?? "http://127.0.0.1:7401" } } },
});
