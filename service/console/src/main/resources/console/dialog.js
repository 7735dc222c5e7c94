// Modal forms. They name the item that they act on, because a live table can move under the pointer.

import { createButton, createElement } from "./dom.js";

export const JUSTIFICATION_FIELD = { name: "justification", label: "Justification", required: true };

function createInput({ multiline, options, value, ...attributes }) {
  if (options) {
    const createOption = ([key, text]) => createElement("option", { value: key, selected: key === value }, text);
    return createElement("select", attributes, Object.entries(options).map(createOption));
  }
  return multiline
    ? createElement("textarea", { rows: 8, ...attributes }, value)
    : createElement("input", { autocomplete: "off", value, ...attributes });
}

/** A field has a `label` and an input's attributes, with `multiline` or `options`, which maps values to their labels. */
export function createField({ label, ...input }) {
  return createElement("label", { class: input.type }, createElement("span", {}, label), createInput(input));
}

/** Trims single-line values, and rejects a required field that has only spaces. */
function readValues(form, fields) {
  const values = Object.fromEntries(new FormData(form));
  for (const { name, label, required, multiline } of fields.filter((field) => typeof values[field.name] === "string")) {
    if (required && !values[name].trim()) {
      throw new Error(`"${label}" must not be blank.`);
    }
    values[name] = multiline ? values[name] : values[name].trim();
  }
  return values;
}

/** Replaces the API's name of a field by its label, where it starts `message` or is in camel case. */
function replaceFieldNames(message, fields) {
  return message.replace(/(^[a-z]\w*|\b[a-z]+[A-Z]\w*)( \(--[a-z-]+\))?/g, (text, name) => {
    const label = fields.find((field) => field.name === name)?.label;
    return label ? `"${label}"` : text;
  });
}

/**
 * Shows a form, and calls `submit` with its values. It stays open, with the error, if `submit` fails. `fields` may
 * also contain DOM nodes. Without `isCancellable`, only its submission closes it.
 */
export function openDialog(title, fields, submitLabel, submit, { isCancellable = true } = {}) {
  const message = createElement("p", { class: "error-text", role: "alert" });
  const submitButton = createElement("button", { class: "primary" }, submitLabel);
  const backButton = createElement("button", { type: "button", onclick: () => dialog.close() }, "Back");
  const form = createElement(
    "form",
    {},
    createElement("h2", {}, title),
    fields.map((field) => (field instanceof Node ? field : createField(field))),
    message,
    createElement("div", { class: "actions" }, isCancellable && backButton, submitButton),
  );
  // A browser lets no page prevent a repeated Escape, so the dialog is opened again instead.
  const onclose = () => (isCancellable || submitButton.disabled ? dialog.remove() : dialog.showModal());
  const dialog = createElement("dialog", { onclose }, form);
  form.addEventListener("submit", async (event) => {
    event.preventDefault();
    submitButton.disabled = true;
    try {
      await submit(readValues(form, fields));
      dialog.close();
    } catch (error) {
      message.textContent = replaceFieldNames(error.message, fields);
      submitButton.disabled = false;
      if (!dialog.contains(document.activeElement)) {
        form.elements[0].focus();
      }
    }
  });
  document.body.append(dialog);
  dialog.showModal();
}

/** Returns a button that asks for confirmation, under a title that names `subject`, before it calls `submit`. */
export function createConfirmedButton(label, subject, submit, fields = []) {
  return createButton(`${label}…`, () => openDialog(`${label}: ${subject}`, fields, label, submit));
}
