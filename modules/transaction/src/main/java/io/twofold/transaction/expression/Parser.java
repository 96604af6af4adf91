package io.twofold.transaction.expression;

import io.twofold.model.ErrorCode;
import io.twofold.model.TwofoldException;
import io.twofold.model.Value;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** A recursive descent parser with CEL's grammar and precedence. Errors are INVALID. */
final class Parser {
  static final int MAX_SOURCE_CHARS = 4_096;
  static final int MAX_DEPTH = 32;

  /** Bounds the height of a tree too, which a chain of operators raises without nesting. */
  static final int MAX_OPERANDS = 256;

  /** A shard of the previous release halts on a source that its own parser refuses (R75). */
  private static final int MAX_NUMBER_CHARS = 100;

  /** From the lowest precedence to the highest. */
  private static final List<List<String>> BINARY_OPERATORS =
      List.of(
          List.of("||"),
          List.of("&&"),
          List.of("==", "!=", "<", "<=", ">", ">=", "in"),
          List.of("+", "-"),
          List.of("*", "/", "%"));

  private final Lexer lexer;
  private final List<String> variables = new ArrayList<>();
  private int depth;
  private int operandCount;

  private Parser(String source) {
    lexer = new Lexer(source);
  }

  static Expression parseSource(String source) {
    requireWithinLimit(source.length(), MAX_SOURCE_CHARS, "characters");
    Parser parser = new Parser(source);
    Node root = parser.parseConditional();
    if (parser.lexer.getKind() != Lexer.Kind.END) {
      throw parser.lexer.createError("expected an operator");
    }
    return new Expression(
        source,
        root,
        List.copyOf(parser.variables),
        parser.lexer.listHyphenatedNames(),
        parser.lexer.hasQuotedName());
  }

  private static void requireWithinLimit(int count, int limit, String unit) {
    if (count > limit) {
      throw TwofoldException.invalid(
          ErrorCode.TOO_LARGE, "an expression has more than " + limit + " " + unit);
    }
  }

  private void countOperand() {
    requireWithinLimit(++operandCount, MAX_OPERANDS, "operands");
  }

  private Node parseConditional() {
    requireWithinLimit(++depth, MAX_DEPTH, "levels of nesting");
    Node node = parseBinary(0);
    if (lexer.skipIfAt("?")) {
      Node whenTrue = parseBinary(0);
      lexer.expectToken(":");
      node = new Node.Conditional(node, whenTrue, parseConditional());
    }
    depth--;
    return node;
  }

  private Node parseBinary(int precedence) {
    if (precedence == BINARY_OPERATORS.size()) {
      return parseUnary();
    }
    Node left = parseBinary(precedence + 1);
    while (BINARY_OPERATORS.get(precedence).stream().anyMatch(lexer::isAt)) {
      String symbol = lexer.takeToken();
      left =
          switch (symbol) {
            case "||", "&&" ->
                new Node.Logical(symbol.equals("||"), left, parseBinary(precedence + 1));
            case "in" -> new Node.Membership(left, parseList("[", "]"));
            default -> createCall(symbol, List.of(left, parseBinary(precedence + 1)));
          };
    }
    return left;
  }

  private Node parseUnary() {
    countOperand();
    if (lexer.skipIfAt("-")) {
      return lexer.getKind() == Lexer.Kind.NUMBER
          ? parseNumber("-")
          : createCall("-", List.of(parseUnary()));
    }
    return lexer.skipIfAt("!")
        ? createCall("!", List.of(parseUnary()))
        : parseSelectors(parsePrimary());
  }

  private Node parseSelectors(Node primary) {
    Node node = primary;
    while (lexer.isAt(".") || lexer.isAt("[")) {
      if (lexer.takeToken().equals("[")) {
        node = appendSelector(node, parseConditional());
        lexer.expectToken("]");
        continue;
      }
      countOperand();
      String name = lexer.takeName();
      node =
          lexer.isAt("(")
              ? createCall(
                  "." + name, Stream.concat(Stream.of(node), parseList("(", ")").stream()).toList())
              : appendSelector(node, new Node.Literal(Value.of(name)));
    }
    return node;
  }

  private Node appendSelector(Node target, Node selector) {
    if (!(target instanceof Node.Reference(int variableIndex, List<Node> selectors))) {
      throw lexer.createError("a member or index must follow a variable");
    }
    return new Node.Reference(
        variableIndex, Stream.concat(selectors.stream(), Stream.of(selector)).toList());
  }

  private Node parsePrimary() {
    if (lexer.skipIfAt("(")) {
      Node nested = parseConditional();
      lexer.expectToken(")");
      return nested;
    }
    return switch (lexer.getKind()) {
      case NUMBER -> parseNumber("");
      case STRING -> new Node.Literal(Value.of(lexer.takeToken()));
      case NAME -> parseName(lexer.takeToken());
      case QUOTED_NAME -> createReference(lexer.takeToken());
      case SYMBOL, END -> throw lexer.createError("expected an operand");
    };
  }

  private Node parseNumber(String sign) {
    String text = sign + lexer.takeToken();
    Value number = text.length() > MAX_NUMBER_CHARS ? null : Operands.parseNumber(text);
    if (number == null || !Decimals.isNormalized(new BigDecimal(text))) {
      throw lexer.createError("number out of range");
    }
    return new Node.Literal(number);
  }

  private Node parseName(String name) {
    if (name.equals("null")) {
      return new Node.Literal(Value.NULL);
    }
    if (name.equals("true") || name.equals("false")) {
      return new Node.Literal(Value.of(name.equals("true")));
    }
    if (name.equals("math") && lexer.skipIfAt(".")) {
      return createCall("math." + lexer.takeName(), parseList("(", ")"));
    }
    if (lexer.isAt("(")) {
      List<Node> arguments = parseList("(", ")");
      return name.equals("has") ? createPresence(arguments) : createCall(name, arguments);
    }
    return createReference(name);
  }

  private Node createReference(String name) {
    if (!variables.contains(name)) {
      variables.add(name);
    }
    return new Node.Reference(variables.indexOf(name), List.of());
  }

  private List<Node> parseList(String opening, String closing) {
    lexer.expectToken(opening);
    List<Node> elements = new ArrayList<>();
    if (!lexer.isAt(closing)) {
      do {
        elements.add(parseConditional());
      } while (lexer.skipIfAt(","));
    }
    lexer.expectToken(closing);
    return List.copyOf(elements);
  }

  private Node createPresence(List<Node> arguments) {
    if (arguments.size() == 1
        && arguments.getFirst() instanceof Node.Reference reference
        && !reference.selectors().isEmpty()) {
      return new Node.Presence(reference);
    }
    throw lexer.createError("has expects one member, as in has(document.name),");
  }

  private Node createCall(String symbol, List<Node> arguments) {
    Operator operator = Operator.findOperator(symbol, arguments.size());
    if (operator == null) {
      throw lexer.createError(
          "no function "
              + Value.of(symbol).describe()
              + " takes "
              + arguments.size()
              + " arguments");
    }
    return new Node.Call(operator, arguments);
  }
}
