// How a search is matched. Case and quotes do not count, so region=eu finds {region="eu"}.

function plain(text) {
  return text.toLowerCase().replace(/["']/g, "").replaceAll("=~", "=");
}

export function wordsOf(search) {
  return plain(search).split(/\s+/).filter(Boolean);
}

export function matchesAll(text, words) {
  const searched = plain(text);
  return words.every((word) => searched.includes(word));
}
