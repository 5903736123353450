const js = require("@eslint/js");
const globals = require("globals");

module.exports = [
  js.configs.recommended,
  // The verifier rejects control characters, so its patterns name them.
  { rules: { "no-control-regex": "off" } },
  { files: ["**/*.js"], languageOptions: { globals: globals.browser } },
  { files: ["**/*.mjs", "**/*.cjs"], languageOptions: { globals: globals.node } },
];
