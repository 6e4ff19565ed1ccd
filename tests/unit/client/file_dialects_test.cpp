#include <gmock/gmock.h>

#include <cmath>

#include "client/formats/array_files.hpp"

namespace farsolve::client {
namespace {

using namespace std::string_literals;
using testing::HasSubstr;

// The rows with semicolons between them, or else the refusal.
std::string read(const std::string& contents, std::string_view items = "", Wanted wanted = Wanted::rhs,
                 Index columns = 0) {
  const auto file = std::make_shared<Scratch>("b", contents.size());
  file->write(0, contents);
  const auto array = open_array(file, ArrayName::parse_items(items).value(), wanted, columns);
  if (!array) return array.error().message;
  std::vector<std::string> rows;
  std::vector<double> row(array.value()->numbers_per_row());
  while (std::ssize(rows) < array.value()->rows()) {
    array.value()->read(std::ssize(rows), row);
    rows.push_back(fmt::format("{}", fmt::join(row, array.value()->dtype() == pb::FLOAT64 ? " " : "|")));
  }
  return fmt::format("{}", fmt::join(rows, "; "));
}

std::string in_utf16(std::u16string_view text) {
  return "\xff\xfe" + std::string(reinterpret_cast<const char*>(text.data()), 2 * text.size());
}

TEST(Tables, GiveTheSameNumbersHoweverTheyWereSaved) {
  for (const std::string& text :
       {"1250.25,-3\n0.5,4000\n"s, "\xef\xbb\xbf"s + "1250.25,-3\r\n0.5,4000\r\n\x1a",
        "1250.25,-3\r0.5,4000"s, "1250,25;-3\n0,5;4000\n"s, "1.250,25;-3,00\n0,50;4.000,00\n"s,
        "\"1,250.25\",-3\n0.5,\"4,000\"\n"s, "\"1250,25\",-3\n\"0,5\",4000\n"s,
        "1\u202f250,25;\u22123\n0,5;4\u00a0000\n"s, "1'250.25\t-3\t\n.5\t+4E3\t\n"s,
        "  1.25025D+03  -3.0\n  5.0-001   4000.\n"s,
        "2027 loads,\n,\ndead,wind\n-,-\n1250.25, -3\n\n0.5, 4000\n,\n"s,
        "# from numpy\n1250.25 -3\n0.5 4000\n"s, ",0,1\n0,1250.25,-3\n1,0.5,4000\n"s,
        "\"\",\"V1\",\"V2\"\n\"1\",1250.25,-3\n\"2\",0.5,4000\n"s,
        in_utf16(u"tot\tB\u00f6e\r\n1250.25\t-3\r\n0.5\t4000\r\n")})
    EXPECT_EQ(read(text, "order=C"), "1250.25 -3; 0.5 4000") << text;
}

TEST(Tables, ARowOrAColumnIsAVector) {
  for (const char* text :
       {"1250.25\n-3\n", "1250,25\n-3\n", "1,250.25\n-3\n", "1250.25 -3", "kN\n1250.25\n-3"})
    EXPECT_EQ(read(text), "1250.25; -3") << text;
}

TEST(Tables, HaveComplexNumbersAsNumpyMatlabAndFortranWriteThem) {
  for (const char* text : {"1.5-2j\n3e-2j\n4\n", " (1.5e+00+-2e+00j)\n (0+3e-02j)\n (4+0j)\n",
                           "1.5 - 2i\n0+0.03i\n4\n", " ( 1.5, -2.0)\n (0.0,3.0E-002)\n (4.0,0.0)\n"})
    EXPECT_EQ(read(text), "1.5|-2; 0|0.03; 4|0") << text;
}

TEST(Tables, ACharacterThatIsCutBetweenTwoReadsIsJoined) {
  for (const std::size_t length : {32'764, 32'765, 32'766})
    EXPECT_EQ(read(in_utf16(u"#" + std::u16string(length, u'x') + u"\U0001F309\r\n1.5\r\n2\r\n")), "1.5; 2");
}

TEST(Tables, WhatHasTwoMeaningsIsRefusedUntilTheNameTells) {
  EXPECT_THAT(read("1,5\n2,25\n"), HasSubstr("several ways, beginning with \"1,5\" on line 1"));
  EXPECT_EQ(read("1,5\n2,25\n", "delimiter=semicolon,decimal=comma"), "1.5; 2.25");
  EXPECT_EQ(read("1,5\n2,25\n1,0\n", "delimiter=comma,decimal=point"), "1 5; 2 25; 1 0");
  EXPECT_THAT(read("1.250\n-310\n"), HasSubstr("several ways"));
  EXPECT_THAT(read("1.250,25\n3.100,50\n"), HasSubstr("decimal=comma for 1 on a line"));
  EXPECT_EQ(read("1.250\n-310\n", "decimal=comma"), "1250; -310");
  EXPECT_EQ(read("1.250\n-310\n", "decimal=point"), "1.25; -310");
  EXPECT_THAT(read("node,f\n101,0.5\n105,2\n106,3\n"), HasSubstr("columns=2-2"));
  EXPECT_EQ(read("node,f\n101,0.5\n105,2\n106,3\n", "columns=2-2"), "0.5; 2; 3");
  EXPECT_THAT(read("top,0.5\nfoot,2\n"), HasSubstr("columns="));
  EXPECT_EQ(read("top,0.5,wet\nfoot,2,dry\n", "columns=2"), "0.5; 2");
  EXPECT_THAT(read("1.5 2\n3 4\n"), HasSubstr("needs its order"));
  EXPECT_EQ(read("1.5 2\n3 4\n", "order=F", Wanted::matrix), "1.5 3; 2 4");
}

TEST(Tables, AComplexLoadIsNeverTakenForTwoCases) {
  const std::string spaced =
      " 1250.25  +15.5i  3.5  -2.5i\n 0.5  -1.25i  4.5  +0.0i\n 7.5  +1.0i  2.5  +3.5i\n";
  EXPECT_THAT(read(spaced), HasSubstr("columns 1 and 2, which may be one"));
  EXPECT_EQ(read("1.5 2j\n2.5 3j\n0.5 1j\n", "delimiter=space"), "1.5|0|0|2; 2.5|0|0|3; 0.5|0|0|1");
  EXPECT_THAT(read("1.5;2.5j\n2.5;3.5j\n0.5;1.5j\n"), HasSubstr("which may be one"));
  EXPECT_EQ(read("1.5;2.5j\n2.5;3.5\n0.5;1.5j\n"), "1.5|0|0|2.5; 2.5|0|3.5|0; 0.5|0|0|1.5");
  EXPECT_EQ(read("1.5 0+2j\n2.5 0+3j\n0.5 0+1j\n"), "1.5|0|0|2; 2.5|0|0|3; 0.5|0|0|1");
  const std::string rows = "\n1.5,2.5\n0.25,3.5\n4.5,1.5\n";
  for (const char* heading : {"Re,Im", "Re,Im\nkN,kN", "realpart,imagpart", "dB,phase", "p_real,p_imag",
                              "Re(f),Im(f)", "# real,imaginary", "ReP,ImP", "Magnitude,Phase [deg]"}) {
    EXPECT_THAT(read(heading + rows), HasSubstr("parts of complex numbers")) << heading;
    EXPECT_EQ(read(heading + rows, "columns=1-2"), "1.5 2.5; 0.25 3.5; 4.5 1.5") << heading;
  }
  for (const char* heading :
       {"real estate,impact", "# Real bridge, stage I", "# modulus 210 GPa, skew angle 30", "phase 1,phase 2",
        "dead,wind", "# one row,per node"})
    EXPECT_EQ(read(heading + rows), "1.5 2.5; 0.25 3.5; 4.5 1.5") << heading;
}

TEST(Tables, FieldsThatTouchAreNoExponent) {
  for (const char* text : {"1250.25-120\n3400.50-310\n", "12.5-120\n3.25-200\n",
                           "1.5E+00 1250.25-120\n2.5E+00 7.5\n3.5E+00 0.5\n"})
    EXPECT_THAT(read(text), HasSubstr("two numbers that touch")) << text;
  EXPECT_EQ(read("0.12500-119\n-0.50000-120\n"), "1.25e-120; -5e-121");
  EXPECT_EQ(read("125.0-120\n250.0E+00\n"), "1.25e-118; 250");
}

TEST(Tables, AColumnThatIsHeadedAsLabelsOrPlacesIsNoLoadWhateverItHolds) {
  for (const char* heading : {"dof,load", "dofs,load\n-,kN", "x,load\nm,kN", "DoF,load", "Global DoF,load",
                              "# dof,load", "Node ID,load", "x (\u00b5m),load", "z [feet],load"}) {
    const std::string text = heading + "\n1.1,2.5\n1.2,3.5\n2.1,1.5\n"s;
    EXPECT_THAT(read(text), HasSubstr("columns=")) << heading;
    EXPECT_EQ(read(text, "columns=2"), "2.5; 3.5; 1.5") << heading;
  }
  EXPECT_THAT(read("dof,load\n-,kN\n2.1,2.5\n1.2,3.5\n1.1,1.5\n"), HasSubstr("columns="));
  EXPECT_THAT(read("# dof load\n1.1 2.5\n1.2 3.5\n2.1 1.5\n"), HasSubstr("columns="));
  EXPECT_EQ(read("# node forces\n3.5 2.5\n1.25 3.5\n2.5 1.5\n"), "3.5 2.5; 1.25 3.5; 2.5 1.5");
  EXPECT_EQ(read("# per node\n1.1 2.5\n1.2 3.5\n2.1 1.5\n"), "1.1 2.5; 1.2 3.5; 2.1 1.5");
}

TEST(Tables, NoCellIsPassedOver) {
  for (const char* text : {"1.5,2.5\n,3.5\n", "1.5,2.5\n3.5,\n", "1.5\t\n\t2.5\n", "1.5\n(2.5)\n",
                           "1.5\n(1,250.5)\n", "1.5\n2%\n", "1.5\n#N/A\n", "1.5\nTotal\n", "1.5\n2-100\n",
                           "1.5\n1e999\n", "1.5\n0x10\n", "1.5\n--2\n"})
    EXPECT_THAT(read(text), HasSubstr("on line 2")) << text;
  for (const char* first : {"n/a", "", "about 3"})
    EXPECT_THAT(read("dead,wind\n"s + first + ",2.5\n3.5,4.5\n"), HasSubstr("on line 2")) << first;
}

TEST(Tables, ALastColumnWithAHeadingAndNoNumbersIsRefused) {
  for (const char* text :
       {"dead,wind,ice\n0.5,2.5,\n", "dead;wind;ice\n0,5;2,5\n", "dead\twind\tice\n0.5\t2.5\t\n"}) {
    EXPECT_THAT(read(text), HasSubstr("heading for column 3")) << text;
    EXPECT_EQ(read(text, "columns=1-2"), "0.5; 2.5") << text;
  }
  EXPECT_THAT(read("dead,wind\n7,\n5,\n"), HasSubstr("heading for column 2"));
  EXPECT_EQ(read("Load, in kN\n0.5\n2.5\n"), "0.5; 2.5");
  EXPECT_EQ(read("dead load  wind load\n0.5 2.5\n"), "0.5; 2.5");
}

TEST(Tables, TheNumbersOfRowsAreNeverALoadCase) {
  for (const char* text : {"1.0e+00 0.5\n2.0e+00 2\n3.0e+00 3\n", "node,f\n101.0,0.5\n105.0,2\n106.0,3\n",
                           "node,f\n3,0.5\n1,2\n2,3\n", ",0\n4,0.5\n9,2\n7,3\n"}) {
    EXPECT_THAT(read(text), HasSubstr("columns=2-2")) << text;
    EXPECT_EQ(read(text, "columns=2-2"), "0.5; 2; 3") << text;
  }
  EXPECT_THAT(read(",node,f\n0,101,0.5\n1,105,2\n2,106,3\n"), HasSubstr("columns=3-3"));
}

TEST(Tables, CoordinatesUnderTheirHeadingAreNoLoadCase) {
  for (const char* text :
       {"x,load\n0.1,0.5\n0.3,2\n", "Z [m];F [N]\n0.1;0.5\n0.3;2\n", "# x f\n0.1 0.5\n0.3 2\n",
        "# position,f\n0.1,0.5\n0.3,2\n", "x (mm) f (N)\n0.1 0.5\n0.3 2\n", "y-coord,f\n0.1,0.5\n0.3,2\n"}) {
    EXPECT_THAT(read(text), HasSubstr("may hold coordinates")) << text;
    EXPECT_EQ(read(text, "columns=2"), "0.5; 2") << text;
  }
  for (const std::string heading : {"Fx,Fy", "wind x,wind y", "x [kN],y [kN]"})
    EXPECT_EQ(read(heading + "\n0.1,0.5\n0.3,2\n", "order=C"), "0.1 0.5; 0.3 2") << heading;
  EXPECT_EQ(read("# wind in x and y\n0.1 0.5\n0.3 2\n", "order=C"), "0.1 0.5; 0.3 2");
  EXPECT_EQ(read("x\n0.5\n2\n"), "0.5; 2");
}

TEST(Tables, CoordinatesAreKnownByTheHeadingsThatProgramsGiveThem) {
  for (const std::string heading : {"xcoord", "Points:0", "Points_2", "COORD.COOR1", "X Location (m)",
                                    "nodePosY", "Centroid[X] (m)", "coordz", "x1", "point_x", "Depth [m]"}) {
    EXPECT_THAT(read(heading + ",load\n0.1,0.5\n0.3,2\n"), HasSubstr("may hold coordinates")) << heading;
    EXPECT_THAT(read("load," + heading + "\n0.1,0.5\n0.3,2\n"), HasSubstr("may hold coordinates")) << heading;
  }
  for (const std::string heading : {"position 1,position 2", "point load,wind", "point 1,point 2", "px,py",
                                    "ux [m],uy [m]", "Force:0,Force:1", "LC1,LC2", "max,min", "center,edge"})
    EXPECT_EQ(read(heading + "\n0.1,0.5\n0.3,2\n", "order=C"), "0.1 0.5; 0.3 2") << heading;
}

TEST(Tables, ANumberThatRepeatsForANodesUnknownsIsNoLoadCaseUnderAnyHeading) {
  const auto table = [](const std::function<int(int)>& first, const std::function<int(int)>& second) {
    std::string text;
    for (int row = 0; row < 90; ++row) text += fmt::format("{}.5 {}.25\n", first(row), second(row));
    return read(text);
  };
  const auto coordinate = [](int row) { return row / 3 * (row / 3) % 7; };
  const auto load = [](int row) { return row * row % 11; };
  const auto gravity = [](int row) { return row % 3 == 2 ? -9 : 0; };
  EXPECT_THAT(table(coordinate, load), HasSubstr("column 1 whose numbers repeat"));
  EXPECT_THAT(table(gravity, coordinate), HasSubstr("column 2 whose numbers repeat"));
  for (const std::string& text :
       {table(gravity, load), table(coordinate, coordinate), table([](int row) { return row / 30; }, load)})
    EXPECT_THAT(text, testing::StartsWith("0.5 0.25; "));
}

TEST(Tables, TheNumbersOfNodesMayHaveGapsAndComeInAnyOrder) {
  const auto beside_loads = [](const std::function<int(int)>& first) {
    std::string text;
    for (int row = 0; row < 300; ++row) text += std::to_string(first(row)) + " 0.5\n";
    return read(text);
  };
  EXPECT_THAT(beside_loads([](int row) { return 100'000 + row * 389 % 1009; }), HasSubstr("columns=2-2"));
  EXPECT_THAT(beside_loads([](int row) { return row * 389 % 101; }), testing::StartsWith("0 0.5; 86 0.5"));
  EXPECT_THAT(beside_loads([](int row) { return row * 38'903 % 100'003; }), HasSubstr("columns=2-2"));
  EXPECT_THAT(beside_loads([](int row) { return 3000 - 10 * row; }), HasSubstr("columns=2-2"));
  EXPECT_THAT(beside_loads([](int row) { return 7 + row / 3; }), HasSubstr("columns=2-2"));
  EXPECT_THAT(beside_loads([](int row) { return row == 5 ? 1000 : 0; }), testing::StartsWith("0 0.5; 0 0.5"));
  EXPECT_THAT(read("load,Node ID\n0.5,7\n1.5,7\n2.5,3\n"), HasSubstr("column 2 that may only number"));
  EXPECT_EQ(read("load,wind at node\n0.5,7\n1.5,7\n2.5,3\n"), "0.5 7; 1.5 7; 2.5 3");
}

TEST(Tables, NodesInALaterColumnAreNoLoadCase) {
  const std::string last = "0.5,310\n1.5,120\n2.5,455\n3.5,17\n4.5,98\n5.5,260\n";
  EXPECT_THAT(read(last, "delimiter=comma"), HasSubstr("column 2 that may only number"));
  EXPECT_EQ(read(last, "delimiter=comma,columns=1"), "0.5; 1.5; 2.5; 3.5; 4.5; 5.5");
  EXPECT_THAT(read(last, "delimiter=comma,columns=1-2"), testing::StartsWith("0.5 310; 1.5 120"));
  EXPECT_THAT(read("1 5 0.5\n2 5 1.5\n1 9 2.5\n2 9 3.5\n1 2 4.5\n2 2 5.5\n"),
              HasSubstr("column 2 that may only number"));
  EXPECT_THAT(read("0 310\n0 120\n7 455\n0 17\n0 98\n0 260\n"), testing::StartsWith("0 310; 0 120"));
}

TEST(Tables, NodesAreNoLoadCaseWhenEachLineIsOne) {
  const std::string text = "310,120,455\n0.5,1.5,2.5\n";
  EXPECT_THAT(read(text, "order=F"), HasSubstr("skip=1 to its name to leave that out, or skip=0"));
  EXPECT_EQ(read(text, "order=F,skip=1"), "0.5; 1.5; 2.5");
  EXPECT_EQ(read(text, "order=F,skip=0"), "310 0.5; 120 1.5; 455 2.5");
  EXPECT_EQ(read("8 0.5\n2 1.5\n3 2.5\n", "order=F"), "8 2 3; 0.5 1.5 2.5");  // n would show labels
}

TEST(Tables, LabelsAreSplitAsRfc4180Says) {
  for (const std::string label :
       {"12\" pile", "\"12\"\" pile, long\"", "\"first\nbending\"", "pile (a", "(a pile",
        "\"a\r\n\r\n# b,7\n\"", "\"\nfirst\"", "\"#4 bar\"", "\"A\" frame"}) {
    for (const std::string heading : {"", "mode,f\n", "\"the\nmode\",\"f\n(Hz)\"\n"}) {
      const std::string text = heading + label + ",2.5\n" + label + ",4.5\nsway,6.5\n";
      EXPECT_EQ(read(text, "columns=2", Wanted::parameters), "2.5; 4.5; 6.5") << text;
    }
  }
  for (const char* last : {"sway,6.5\n", "\"sway\",6.5\n"})
    EXPECT_THAT(read("mode,f\n\"pile,2.5\n"s + last, "columns=2"), HasSubstr("quote on line 2")) << last;
}

TEST(Tables, NoLineOfAListIsPassedOverIfItMayBeData) {
  for (const char* first :
       {"2.5", "first;2.5", "first 2", "pile, long,2.5", "first,,2", "first,", "0,", "first,\uff12.\uff15"}) {
    const std::string text = "mode,f\n"s + first + "\nsway,6.5\n";
    EXPECT_THAT(read(text, "columns=2", Wanted::parameters), HasSubstr("skip=2")) << first;
    EXPECT_EQ(read(text, "columns=2,skip=2", Wanted::parameters), "6.5") << first;
  }
  EXPECT_THAT(read("a,2.5\nb,4\nTotal,6.5\n", "columns=2", Wanted::parameters), HasSubstr("total on line 3"));
  EXPECT_EQ(read("mode;f\na;2,5\nb;4,25\n", "columns=2", Wanted::parameters), "2.5; 4.25");
  EXPECT_THAT(read("first 2.5\n4.5\n", "", Wanted::parameters), HasSubstr("skip=1"));
  EXPECT_THAT(read("#4 bar,2.5\nsway,6.5\n", "columns=2", Wanted::parameters), HasSubstr("label on line 1"));
  EXPECT_EQ(read("Dam 2,\nmode,f\n## bar,2.5\nsway,6.5\n", "columns=2", Wanted::parameters), "6.5");
  for (const std::string label : {"# of bolts", "% load", "! sway"})
    EXPECT_THAT(read("mode,f\n" + label + ",2.5\nsway,6.5\n", "columns=2", Wanted::parameters),
                HasSubstr("label on line 2"));
  EXPECT_THAT(read("sway,1.5\n\",2.5\n\",3.5\n", "columns=2", Wanted::parameters),
              HasSubstr("quote on line 2"));
}

TEST(Tables, TheHeadingsOfPandasAreDataInNoRoleOrOrder) {
  const std::string lines = "0,1\n0.5,1.5\n";
  EXPECT_THAT(read(lines, "order=C", Wanted::matrix, 2), HasSubstr("skip=1"));
  for (const Wanted role : {Wanted::patch_cols, Wanted::rhs, Wanted::scales})
    EXPECT_THAT(read(lines, "order=F", role, role == Wanted::patch_cols ? 2 : 0), HasSubstr("skip=1"));
  for (const char* list : {"0\n1\n2\n", "0\n0.25\n0.5\n", "0\n100\n", "3\n100\n250\n300\n"})
    EXPECT_THAT(read(list, "", Wanted::parameters), HasSubstr("skip=1")) << list;
  EXPECT_EQ(read(lines + "2.5,3.5\n", "order=C", Wanted::matrix), "0.5 1.5; 2.5 3.5");
}

TEST(Tables, AFirstLineIsDataWhereAnotherLengthWouldShowAHeading) {
  EXPECT_EQ(read("0,1\n0.5,1.5\n", "order=C", Wanted::patch_cols, 2), "0 1; 0.5 1.5");
  EXPECT_EQ(read("0,1\n0.5,1.5\n", "order=C", Wanted::matrix), "0 1; 0.5 1.5");
  EXPECT_EQ(read("0\n2\n", "", Wanted::indices), "0; 2");
  EXPECT_EQ(read("0,1,2\n", "", Wanted::indices), "0; 1; 2");
  EXPECT_EQ(read("2\n4\n6\n", "", Wanted::parameters), "2; 4; 6");
  EXPECT_EQ(read("f\n0\n1\n", "", Wanted::parameters), "0; 1");
  EXPECT_EQ(read("\"x\"\n\"1\" 0.5\n\"2\" 1.5\n\"3\" 4\n"), "0.5; 1.5; 4");  // R's write.table
}

TEST(Tables, ACommonFactorIsNoHeading) {
  for (const char* factor : {"   1.0e+03 *", "1.0000e-04  *  \r", "1000*", "10^3 ×", "b = 1.0e+03 *",
                             "Common scale factor is 1000"})
    EXPECT_THAT(read("b =\n\n"s + factor + "\n\n  0.5\n  2.5\n"), HasSubstr("factor on line 3")) << factor;
  EXPECT_EQ(read("b =\n\n  0.5\n  2.5\n"), "0.5; 2.5");
  EXPECT_EQ(read("* case 2 *\n  0.5\n  2.5\n"), "0.5; 2.5");
}

TEST(Tables, NumbersAreNotTakenForLabels) {
  EXPECT_THAT(read(",Loads\n100,0.5\n200,2\n300,3\n"), HasSubstr("columns=1-2 to keep"));
  EXPECT_EQ(read(",0\n,0.5\n", "columns=2"), "0; 0.5");
  EXPECT_EQ(read("1 2 3\n4 5 6\n7 8 10\n", "order=C", Wanted::matrix), "1 2 3; 4 5 6; 7 8 10");
}

TEST(Tables, NoLineIsLostOrGainedWhereTheLengthOfBCannotShowIt) {
  for (const char* first : {"1,NA,3", "0,1,2", "#NUM!,1.5,2.5", "#NAME?,1.5,2.5", "#WERT!,1.5,2.5"})
    EXPECT_THAT(read(first + "\n0.5,1.5,2.5\n"s, "order=F"), HasSubstr("on line 1")) << first;
  EXPECT_THAT(read("1,NA,3\n0.5,1.5,2.5\n"), HasSubstr("on line 1"));
  EXPECT_THAT(read("0\n0.5\n\"\"\n2.5\n"), HasSubstr("on line 3"));  // pandas' heading, and its NaN
  EXPECT_EQ(read("a,b,c\n0,1,2\n0.5,1.5,2.5\n", "order=F"), "0 0.5; 1 1.5; 2 2.5");
  EXPECT_EQ(read(",0,1,2\n0,0.5,1.5,2.5\n"), "0.5; 1.5; 2.5");
}

TEST(Tables, ALaterColumnThatCountsAndACountAboveTooFewValuesAreRefused) {
  EXPECT_THAT(read("0.5,1\n1.5,2\n2.5,3\n", "delimiter=comma"), HasSubstr("column 2 that may only number"));
  EXPECT_EQ(read("0.5,1\n1.5,2\n2.5,3\n", "columns=1-2"), "0.5 1; 1.5 2; 2.5 3");
  EXPECT_EQ(read("0.5,1\n1.5,2\n2.5,4\n"), "0.5 1; 1.5 2; 2.5 4");
  EXPECT_THAT(read("4\n0.5\n1.5\n2.5\n"), HasSubstr("may be a count"));
  EXPECT_EQ(read("4.0\n0.5\n1.5\n2.5\n"), "4; 0.5; 1.5; 2.5");
  EXPECT_EQ(read("4\n0\n0\n7\n"), "4; 0; 0; 7");
}

TEST(MatrixMarket, HarmlessDialectsAreRead) {
  for (const std::string& text :
       {"\xef\xbb\xbf%%MatrixMarket matrix array real general\r\n3 1\r\n1\r\n0\r\n20\r\n"s,
        "\n%matrixmarket MATRIX Array Real General\r3 1\r1.0+000\r1e-400\r2D1\r"s,
        "%%MatrixMarket matrix array integer general\n3 1\n1.0 0 +20\n"s,
        in_utf16(u"%%MatrixMarket matrix array real general\n3 1\n1\n0\n20\n")})
    EXPECT_EQ(read(text), "1; 0; 20") << text;
}

TEST(MatrixMarket, SeveralEntriesOnALineNeedTheirOrder) {
  for (const char* entries : {"1 2\n3 4\n", "1 2 3 4\n", "1\n2\n3 4\n"}) {
    const std::string text = "%%MatrixMarket matrix array real general\n2 2\n"s + entries;
    EXPECT_THAT(read(text), HasSubstr("needs its order"));
    EXPECT_EQ(read(text, "order=C"), "1 2; 3 4");
    EXPECT_EQ(read(text, "order=F"), "1 3; 2 4");
  }
  const std::string triangle = "%%MatrixMarket matrix array real symmetric\n3 3\n1\n2 3\n4 5 6\n";
  EXPECT_THAT(read(triangle), HasSubstr("needs its order"));
  EXPECT_THAT(read(triangle, "order=C"), HasSubstr("only column after column"));
  EXPECT_THAT(read("%%MatrixMarket matrix array real general\n2 2\n1\n2\n3\n4\n", "order=C"),
              HasSubstr("its own order"));
}

TEST(MatrixMarket, SparseLoadsAreFilledWithZeros) {
  const auto sparse = [](const char* rest) { return read("%%MatrixMarket matrix coordinate "s + rest); };
  EXPECT_EQ(sparse("real general\n3 2 3\n3 1 5\n1 2 1.5\n3 1 2\n"), "0 1.5; 0 0; 7 0");
  EXPECT_EQ(sparse("complex hermitian\n2 2 1\n2 1 3 4\n"), "0|0|3|-4; 3|4|0|0");
  EXPECT_THAT(sparse("real symmetric\n2 2 2\n2 1 3\n1 2 3\n"), HasSubstr("other triangle"));
  EXPECT_THAT(sparse("real general\n3 1 1\n0 1 5\n"), HasSubstr("from 1 to 3"));
  EXPECT_THAT(sparse("real general\n3 1 2\n1 1 5\n"), HasSubstr("truncated"));
}

std::string raw(std::initializer_list<double> numbers) { return std::string(bytes_of(numbers)); }

std::string record(const std::string& bytes, int head_sign = 1, int tail_sign = 1) {
  const auto marker = [&](int sign) {
    const std::int32_t size = sign * int(bytes.size());
    return std::string(reinterpret_cast<const char*>(&size), sizeof size);
  };
  return marker(head_sign) + bytes + marker(tail_sign);
}

TEST(RawFiles, FortransRecordsAreJoinedOnlyIfTheyAreAlike) {
  const std::string all = raw({1, 2, 3, 4}), items = "dtype=float64,order=F";
  const std::string split =
      record(all.substr(0, 13), -1) + record(all.substr(13, 13), -1, -1) + record(all.substr(26), 1, -1);
  for (const std::string& file : {record(all), record(raw({1, 2})) + record(raw({3, 4})), split})
    EXPECT_EQ(read(file, items, Wanted::matrix), "1 3; 2 4");
  const std::string model = record("\2\0\0\0"s) + split + record(raw({5, 6}));
  EXPECT_THAT(read(model, items), HasSubstr("record 1 has 4 bytes, and record 2 has 32"));
  EXPECT_EQ(read(model, items + ",records=2", Wanted::matrix), "1 3; 2 4");
  EXPECT_EQ(read(model, items + ",records=3"), "5; 6");
  EXPECT_THAT(read(model, items + ",records=3-4"), HasSubstr("no record 4"));
  EXPECT_THAT(read(record(all), "dtype=>f8"), HasSubstr("little-endian"));
}

TEST(RawFiles, NoOtherFormatIsTakenForRawNumbers) {
  for (const std::string& file :
       {"1250.25\n"s, "1250.25\n-310.75\n"s, "Last\xe4;\n1,5;2,25\n\n"s, in_utf16(u"1.5\n22\n"),
        "\x93NUMPY\1\0"s, "PK\3\4\0\0\0\0"s, "\x89HDF\r\n\x1a\n"s, "CDF\1\0\0\0\0"s})
    EXPECT_THAT(read(file, "dtype=float64"), HasSubstr("not raw numbers")) << file;
  EXPECT_THAT(read("\0\0"s + "1250.25\n-310.75\n", "dtype=float64,offset=2"), HasSubstr("not raw numbers"));
  EXPECT_EQ(read(raw({19.2, 19.2}), "dtype=float64"), "19.2; 19.2");  // whose bytes are all printable
}

}  // namespace
}  // namespace farsolve::client
