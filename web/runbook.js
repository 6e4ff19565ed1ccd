// Shows docs/runbook.md, which every worker serves. It knows only the Markdown that that page uses.

import {html, show} from "./dom.js";

const anchorOf = (heading) => heading.toLowerCase().replace(/[^\w\- ]/g, "").replaceAll(" ", "-");

// The other documents are not here, so a link to one only names it.
function inline(text) {
  return text.split(/(`[^`]+`|\*\*[^*]+\*\*|\*[^*]+\*|\[[^\]]+\]\([^)]+\))/).map((piece, i) => {
    if (i % 2 === 0) return piece;
    if (piece.startsWith("`")) return html("code", piece.slice(1, -1));
    if (piece.startsWith("*")) return html(piece.startsWith("**") ? "strong" : "em", piece.replaceAll("*", ""));
    const [, words, target] = piece.match(/\[(.+)\]\((.+)\)/);
    return target.startsWith("#") ? html("a", {href: target}, words) : [words, html("span.muted", ` (${target})`)];
  });
}

function block(text) {
  const lines = text.split("\n");
  const [, level, heading] = text.match(/^(#+) (.*)$/) ?? [];
  if (heading) return html(`h${level.length}`, {id: anchorOf(heading)}, heading);
  if (text.startsWith("- ")) return html("ul", lines.map((line) => html("li", inline(line.slice(2)))));
  if (!text.startsWith("|")) return html("p", inline(text));
  const row = (tag) => (line) => html("tr", line.split("|").slice(1, -1).map((cell) => html(tag, inline(cell.trim()))));
  return html("table", html("thead", row("th")(lines[0])), html("tbody", lines.slice(2).map(row("td"))));
}

const text = await (await fetch("/web/runbook.md")).text();
show(document.getElementById("runbook"), text.split(/^```.*\n/m).map((part, i) =>
  (i % 2 === 1 ? html("pre", part) : part.trim().split(/\n\n+/).map(block))));
document.getElementById(location.hash.slice(1))?.scrollIntoView();
document.documentElement.dataset.theme = localStorage.getItem("theme") ?? "";
